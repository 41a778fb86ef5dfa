"""Systems on reliable streams that train the same model on the same data as ltps."""
