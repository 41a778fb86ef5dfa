"""The server process: shards, aggregators and a checkpoint store."""
