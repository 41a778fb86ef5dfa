"""Overlaps the exchange with the backward and forward passes (journal/backward-split.md)."""
