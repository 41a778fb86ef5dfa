"""Optimizers that the shards lack: those that the workers run, and TorchRec's wrappers."""
