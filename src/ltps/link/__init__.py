"""Messages and payloads between processes; see docs/wire-protocol.md."""
