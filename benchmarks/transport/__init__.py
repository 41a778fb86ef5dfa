"""Benchmarks of the datagram layer alone; see docs/transport-benchmarks.md."""
