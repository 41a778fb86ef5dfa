"""Checkpoint format, stores, replication, restore and export."""
