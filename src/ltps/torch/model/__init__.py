"""A worker's model and optimizers, whose parameters and updates are on the shards."""
