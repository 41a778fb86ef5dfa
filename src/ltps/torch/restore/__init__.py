"""The state of a worker's script, and its return to a checkpoint."""
