"""Runs the training loops of other frameworks as workers; see docs/frameworks.md."""
