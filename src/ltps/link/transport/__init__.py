"""Sockets, encryption, the event loop and fault injection."""
