"""Detects a batch that was applied only in part, since its worker was evicted meanwhile.

A rewind or a rollback removes it (journal/bugs/partial-batches.md). No checkpoint holds it: none is
saved until every server has reported each eviction, and a relay with such a batch closes no step.
"""

import math
from collections.abc import Container

from ltps.control.messages import DeliveriesReported
from ltps.exchange.assignment import Delivery
from ltps.link.interfaces import PeerId

PARTIAL_BATCH_REASON = "was lost after only a part of its batch had been accepted"


class PartialBatchDetector:
    def __init__(self) -> None:
        self.failures: dict[int, str] = {}
        """By generation: the reason to replace it."""
        self._generation = 0
        self._deliveries: dict[PeerId, Delivery] = {}
        self._whole_ids: set[PeerId] = set()
        """The evicted workers of which every server has reported only whole batches."""

    def confirm_reports(self, live_ids: Container[PeerId]) -> None:
        """Call this once every server has reported on all other workers."""
        if self._generation not in self.failures:
            self._whole_ids = {key for key in self._deliveries if key not in live_ids}

    def find_first_incomplete_step(self, generation: int) -> float:
        """Return the lowest step of which a later version may hold a part of a batch."""
        deliveries = self._deliveries if generation == self._generation else {}
        items = (item for key, item in deliveries.items() if key not in self._whole_ids)
        return min((item.first_incomplete_step for item in items), default=math.inf)

    def handle_report(self, report: DeliveriesReported) -> None:
        if report.generation < self._generation:
            return
        if report.generation > self._generation:
            self._generation, self._deliveries = report.generation, {}
        for worker_id, own in report.deliveries.items():
            delivery = self._deliveries[worker_id] = own.merge_hops(self._deliveries.get(worker_id))
            if delivery.has_partial_batch:
                reason = f"{delivery.worker_name} {PARTIAL_BATCH_REASON}"
                self.failures.setdefault(report.generation, reason)
