"""Validation within a training script, and its metrics."""
