"""The datagram protocol without I/O; see docs/wire-protocol.md."""
