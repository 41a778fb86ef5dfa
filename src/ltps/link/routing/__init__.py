"""Avoids dead and lossy paths through another source port or a server that forwards."""
