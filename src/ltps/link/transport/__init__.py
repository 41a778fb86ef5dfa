"""Sockets, shared memory, the event loop and fault injection."""
