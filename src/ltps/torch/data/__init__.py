"""Batch sources, and their positions in the data."""
