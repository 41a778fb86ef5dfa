"""Turns a script's gradients into buckets, and replies into its parameters."""
