"""Compares real ltps runs with single-process PyTorch on the same batches; see docs/quality.md."""
