"""The `sync.step_deadline_ms` that measured step times call for."""

import math

from ltps.analysis.series import Quantiles
from ltps.exchange.hop.step_timer import DEADLINE_FRACTION


def compute_deadline_ms(step_ms: float) -> int:
    """Return a deadline, of two significant digits, whose timer outlasts a step of `step_ms`."""
    deadline_ms = max(math.ceil(step_ms / DEADLINE_FRACTION), 1)
    unit_ms = 10 ** max(len(str(deadline_ms)) - 2, 0)
    return math.ceil(deadline_ms / unit_ms) * unit_ms


def describe_deadline(times: Quantiles) -> str:
    """The longest step decides, because one deadline miss fails `ltps report --check`."""
    assert times.max is not None and times.p99 is not None
    text = (
        f"sync.step_deadline_ms = {compute_deadline_ms(times.max)} covers every measured step "
        f"(p50 {times.p50:.0f} ms, p99 {times.p99:.0f} ms, max {times.max:.0f} ms)"
    )
    if (p99_deadline_ms := compute_deadline_ms(times.p99)) < times.max:
        text += f"; {p99_deadline_ms} covers 99%, and one miss fails `ltps report --check`"
    return text
