"""A script that computes outside a training step is not hung, even if it calls no module."""

import time

from ltps.worker.script_clock import ScriptClock


def test_cpu_time_is_activity_only_outside_a_training_step(monkeypatch):
    clock, is_validating, cpu_s, now = ScriptClock(), True, 0.0, 0.0
    clock.watch_thread(lambda: is_validating)
    monkeypatch.setattr(time, "clock_gettime", lambda _: cpu_s)
    monkeypatch.setattr(time, "monotonic", lambda: now)
    results = []
    for is_validating, cpu_share in ((True, 0.5), (True, 0.01), (False, 1.0)):  # noqa: B007
        cpu_s, now = cpu_s + 10 * cpu_share, now + 10
        results.append(clock.poll_activity())
    clock.forward_pass_count += 1
    assert [*results, clock.poll_activity()] == [True, False, False, True]
