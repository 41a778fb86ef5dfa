"""An in-memory metadata service whose lease runs on the simulated clock."""

import math
import random
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from ltps.coordinator.metadata import MetadataError, VersionedValue
from ltps.simulation.scheduler import Scheduler


class MetadataService:
    """The state that all coordinators share."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self.value = VersionedValue(0, b"")
        self.outage_count = 0
        self._holder: object = None
        self._expiry_time = -math.inf

    def get_lease_holder(self) -> object:
        return self._holder if self._scheduler.now < self._expiry_time else None

    def set_lease(self, holder: object, duration_s: float) -> None:
        self._holder, self._expiry_time = holder, self._scheduler.now + duration_s


class SimulatedMetadataStore:
    """One coordinator's client. An operation that fails may still have taken effect."""

    def __init__(
        self, service: MetadataService, rng: random.Random, is_reachable: Callable[[], bool]
    ) -> None:
        self._service = service
        self._rng = rng
        self._is_reachable = is_reachable
        self._duration_s = 0.0

    @contextmanager
    def _send_request(self) -> Iterator[bool]:
        """Yield whether this client holds the lease."""
        is_failing = self._service.outage_count > 0
        if not self._is_reachable() or (is_failing and self._rng.random() < 0.7):
            raise MetadataError("the metadata service is unreachable")
        yield self._service.get_lease_holder() is self
        if is_failing:
            raise MetadataError("the metadata service did not reply")

    def acquire_lease(self, holder: bytes, duration_s: float) -> bool:
        self._duration_s = duration_s
        with self._send_request() as is_holder:
            if is_acquired := is_holder or self._service.get_lease_holder() is None:
                self._service.set_lease(self, duration_s)
        return is_acquired

    def renew_lease(self) -> bool:
        with self._send_request() as is_holder:
            if is_holder:
                self._service.set_lease(self, self._duration_s)
        return is_holder

    def release_lease(self) -> None:
        with self._send_request() as is_holder:
            if is_holder:
                self._service.set_lease(None, 0)

    def get_value(self) -> VersionedValue:
        with self._send_request():
            return self._service.value

    def compare_and_swap(self, expected_version: int, value: bytes) -> bool:
        with self._send_request() as is_holder:
            if is_swapped := is_holder and self._service.value.version == expected_version:
                self._service.value = VersionedValue(expected_version + 1, value)
        return is_swapped

    def close(self) -> None:
        """The lease outlives the client until it expires."""
