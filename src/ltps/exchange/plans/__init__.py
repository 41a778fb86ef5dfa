"""The positions of a step's rows, and values by position."""
