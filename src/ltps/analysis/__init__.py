"""Everything that reads the event logs: monitoring, reports and verification."""
