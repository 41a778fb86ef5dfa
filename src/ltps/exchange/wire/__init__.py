"""The formats of chunks and messages, and their sending."""
