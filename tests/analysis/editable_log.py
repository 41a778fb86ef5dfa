"""A correct synthetic log that a test edits."""

import msgspec

from ltps.analysis.verification import VerificationResult, verify_records
from ltps.logs.base import Event
from ltps.logs.control_events import GenerationStarted, JobStarted
from tests.analysis.synthetic_job import SyntheticJob


class EditableLog:
    def __init__(self, **options) -> None:
        job = SyntheticJob(**{"step_count": 45, "loss_limit": 0.125} | options)
        self.records = list(job.generate_records())

    def find_record(self, event: str, **fields) -> dict:
        return next(r for r in self.records if r.items() >= (fields | {"event": event}).items())

    def find_closed_step(self, step: int = 30) -> dict:
        return self.find_record("step_closed", node="server:2", step=step)

    def find_worker_step(self, step: int = 30) -> dict:
        return self.find_record("worker_step", node="worker:3", step=step)

    def insert_event(self, successor: dict, event: Event) -> None:
        """Insert `event` into the log of `successor`, just before it."""
        position = self.records.index(successor)
        self.records.insert(position, successor | msgspec.to_builtins(event))
        self._shift_sequences(successor["node"], position + 1, 1)

    def omit_event(self, record: dict) -> None:
        """Remove `record` without a gap, as if it had never been emitted."""
        position = self.records.index(record)
        del self.records[position]
        self._shift_sequences(record["node"], position, -1)

    def _shift_sequences(self, node: str, position: int, offset: int) -> None:
        for record in self.records[position:]:
            record["sequence"] += offset * (record["node"] == node)

    def add_process(self, node: str, *events: Event | dict) -> None:
        header = {"node": node, "site": "a", "incarnation": f"new{node}", "time": 0, "monotonic": 0}
        for sequence, event in enumerate(events):
            self.records.append(msgspec.to_builtins(event) | header | {"sequence": sequence})

    def add_rerun(self, generation: int, first_step: int, **sync) -> None:
        config = self.find_record("job_started")["config"]
        self.add_process(
            "coordinator:0",
            JobStarted(config | {"sync": config["sync"] | sync}),
            GenerationStarted(generation, first_step, 1, "rerun", list(range(6))),
        )

    def verify_promises(self) -> VerificationResult:
        return verify_records(self.records)
