"""The data plane: gradient and parameter exchange over one hop."""
