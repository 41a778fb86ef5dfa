"""Receives, closes and sums buckets: relays, aggregators and the base of owners."""
