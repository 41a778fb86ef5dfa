"""The rounding of `transport.encoding = "compact"`. Values in shared memory are never rounded.

docs/guarantees.md states the errors, and journal/number-formats.md the reasons.
"""
