"""Gradients: from a worker to the close of a step."""
