"""Sends the row gradients before the weight gradients exist (journal/backward-split.md)."""
