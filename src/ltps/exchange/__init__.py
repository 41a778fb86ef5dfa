"""The data plane. Its roles (worker, relay, aggregator and shard) compose `push` and `pull`."""
