"""Benchmarks; run the modules from the repository root with `python -m`."""
