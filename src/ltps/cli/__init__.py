"""The `ltps` commands."""
