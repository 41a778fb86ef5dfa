"""The rounding of `transport.encoding = "compact"`."""
