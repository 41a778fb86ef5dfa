"""Parameters: from a shard to the workers."""
