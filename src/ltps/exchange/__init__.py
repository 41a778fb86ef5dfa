"""The bucket exchange: a step is a list of buckets, each summed, applied and published on its own.

    worker ── relay ── aggregator ── owner

Every process but the owner has an `Upstream`, and every process but the worker a `Hop`.
"""
