"""Applies buckets to the shards, and answers reads."""
