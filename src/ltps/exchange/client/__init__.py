"""The side of a worker, relay or aggregator that faces its next hops."""
