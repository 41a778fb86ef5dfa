"""Estimates the highest rate at which a path has recently delivered this process's datagrams.

A packet that was sent at time t and waited d in a FIFO queue left it after all bytes that were sent
before it. Those since any earlier time s therefore passed at a rate of at least their size divided
by `t + d - s`. Unlike the delay alone, this bound is informative for a burst that ends before its
first feedback arrives.
"""

from typing import Annotated

from ltps.link.compilation import Record, jitable

_LOG_SIZE = 128
_TOKEN_BUCKET_SIZE = 32_000
"""A shaper passes about this many bytes without any delay."""
_DELAY_ERROR_S = 0.0002
_MEMORY_SIZE = 8e6
"""The maximum decays by a factor of e while this many bytes are sent."""


class SentRun(Record):
    """Consecutive datagrams of one connection that were sent at the same time."""

    connection_index: int
    first_number: int
    last_number: int
    time: float
    preceding_size: int
    """The bytes that the path had sent before the run."""
    wire_size: int


class DeliveryRate(Record):
    max_rate: float
    sampled_size: int
    """The bytes that the path had sent up to the newest packet with a delay sample."""
    run_count: int
    runs: Annotated[list[SentRun], SentRun, _LOG_SIZE]


@jitable
def record_datagrams(
    estimator: DeliveryRate,
    connection_index: int,
    last_number: int,
    count: int,
    size: int,
    now: float,
) -> None:
    """Record `count` datagrams with `size` bytes in total."""
    run = estimator.runs[(estimator.run_count - 1) % _LOG_SIZE]
    if run.connection_index != connection_index or run.time != now:
        preceding_size = run.preceding_size + run.wire_size
        run = estimator.runs[estimator.run_count % _LOG_SIZE]
        run.connection_index, run.first_number = connection_index, last_number - count + 1
        run.time, run.preceding_size, run.wire_size = now, preceding_size, 0
        estimator.run_count += 1
    run.last_number = last_number
    run.wire_size += size


@jitable
def add_delivery_sample(
    estimator: DeliveryRate, connection_index: int, number: int, delay: float, mtu: int
) -> float:
    """Return the rate that the queueing delay of a packet proves, or 0 if it is too old."""
    rate, size, delivery_time = 0.0, 0, 0.0
    for age in range(min(estimator.run_count, _LOG_SIZE)):
        run = estimator.runs[(estimator.run_count - 1 - age) % _LOG_SIZE]
        if (
            run.connection_index == connection_index
            and run.first_number <= number <= run.last_number
        ):
            size = run.preceding_size + min((number - run.first_number + 1) * mtu, run.wire_size)
            delivery_time = run.time + delay + _DELAY_ERROR_S
        if size:
            shaped_size = size - run.preceding_size - _TOKEN_BUCKET_SIZE
            rate = max(rate, shaped_size / (delivery_time - run.time))
    if size > estimator.sampled_size:
        estimator.max_rate /= 1 + (size - estimator.sampled_size) / _MEMORY_SIZE
        estimator.sampled_size = size
    estimator.max_rate = max(estimator.max_rate, rate)
    return rate
