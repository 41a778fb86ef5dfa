"""`ltps verify` on synthetic logs in which a shard moves within a generation."""

import pytest

from ltps.logs.control_events import PlacementChanged, ShardActivated, ShardReleased
from tests.analysis.editable_log import EditableLog


def move_shard(stop_step: int, first_step: int, is_activated: bool = True) -> EditableLog:
    """Shard 2 runs on server:2 before `stop_step`, and on server:6 from `first_step` on."""
    log = EditableLog()
    changed = PlacementChanged(1, 1, "drain", [0, 1, 6, 3, 4, 5])
    log.insert_event(log.find_record("checkpoint_saved"), changed)
    steps = [log.find_closed_step(step) for step in range(45)]
    log.insert_event(steps[30], ShardReleased(1, 1, 2, 30, 5.0))
    for record in steps[stop_step:]:
        log.omit_event(record)
    activation = [ShardActivated(1, 1, 2, first_step)] * is_activated
    log.add_process("server:6", *activation, *steps[first_step:], {"event": "log_closed"})
    return log


def test_handover_passes_in_either_order_of_logs_with_all_receipts_compared():
    log = move_shard(30, 30)
    for first_node in ("server:2", "server:6"):
        order = {"coordinator:0": 0, first_node: 1}
        log.records.sort(key=lambda record, order=order: order.get(record["node"], 2))
        result = log.verify_promises()
        assert (result.violations, result.exit_code, result.promises[0].notes) == ([], 0, [])


@pytest.mark.parametrize(
    ("stop_step", "first_step", "is_activated", "expected_texts"),
    [
        (30, 29, True, ["both accepted the message of worker:0 for step 29", "two processes"]),
        (31, 30, True, ["both accepted the message of worker:0 for step 30", "two processes"]),
        (31, 31, True, ["two processes"]),
        (30, 30, False, ["two processes"]),
        (30, 31, True, ["released shard 2 at version 30, but server:6 continued from 31"]),
    ],
)
def test_wrong_handover_is_a_violation(stop_step, first_step, is_activated, expected_texts):
    violations = move_shard(stop_step, first_step, is_activated).verify_promises().violations
    for text in expected_texts:
        assert text in str(violations)
