"""Prefetches that reach the event loop together with the push, as on a loaded host."""

import pytest

from ltps.simulation import Scenario, create_config, run_scenario
from ltps.worker.node import WorkerNode


@pytest.mark.parametrize("is_before_push", [True, False])
def test_late_prefetch_does_not_wait_for_its_own_private_gradient(monkeypatch, is_before_push):
    prefetch_rows, push_gradient = WorkerNode.prefetch_rows, WorkerNode.push_gradient
    held_prefetches, released_steps = {}, []

    def hold_prefetch(node, *arguments):
        held_prefetches.setdefault(node, []).append(arguments)

    def release_prefetch(node):
        for arguments in held_prefetches.pop(node, ()):
            released_steps.append(arguments[0])
            prefetch_rows(node, *arguments)

    def push_with_prefetch(node, *arguments, **options):
        if is_before_push:
            release_prefetch(node)
        push_gradient(node, *arguments, **options)
        release_prefetch(node)

    monkeypatch.setattr(WorkerNode, "prefetch_rows", hold_prefetch)
    monkeypatch.setattr(WorkerNode, "push_gradient", push_with_prefetch)
    config = create_config({"job.step_count": 12})
    result = run_scenario(Scenario(config=config))
    assert result.violations == []
    assert max(released_steps) == 11
    assert result.get_records("step_delayed") == []
