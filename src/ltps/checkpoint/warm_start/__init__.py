"""Starts a job from `job.initial_state` or `job.initial_checkpoint`.

The coordinator selects one launcher whose host has the path. That launcher matches the saved
parameters to the model, and streams to each shard a patch of its initial values.
"""
