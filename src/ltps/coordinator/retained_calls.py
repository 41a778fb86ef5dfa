"""Answers the calls that a successor repeats after a rewind (journal/step-records.md).

The survivors have passed these calls, so the successor gets the results that its predecessor got.
"""

import math
from collections import deque
from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec

from ltps.control.messages import Placement
from ltps.control.rewind_messages import MAX_REWIND_STEP_COUNT
from ltps.control.script_messages import BuffersProvided, MetricsAveraged, MetricsOffered
from ltps.control.tensor_sums import get_byte_count

_MAX_RETAINED_BYTES = 64 << 20
_BYTES_PER_CALLER = 100


class _Call(NamedTuple):
    step: int
    signatures: dict[int, int]
    """By the index of each caller."""
    result: MetricsAveraged

    def get_byte_count(self) -> int:
        sums = self.result.sums if isinstance(self.result.sums, dict) else {}
        return _BYTES_PER_CALLER * len(self.signatures) + get_byte_count(sums)


def _compute_signature(offer: MetricsOffered) -> int:
    position = offer.call_index if offer.phase == "before_loops" else (offer.step, offer.progress)
    return hash((position, offer.phase, frozenset(offer.get_names())))


class RetainedCalls:
    def __init__(self, worker_count: int) -> None:
        self.first_step = math.inf
        """All calls from this step on are retained."""
        self.failure: str | None = None
        """Why the running generation must roll back."""
        self._worker_count = worker_count
        self._calls: deque[_Call] = deque()
        self._first_calls: list[_Call] = []
        """Those before the first loop, which each new process repeats."""
        self._byte_count = 0
        self._placement: Placement | None = None
        self._due_calls: dict[int, deque[_Call]] = {}
        """By the index of a successor."""
        self._replies: dict[int, MetricsAveraged] = {}
        """The latest to each successor, which may send an offer twice."""
        self._buffers: dict[tuple[int, int], bytes] = {}
        """By step and worker index: those with which the other workers have validated."""
        self._is_adopted = False

    def begin_generation(self, placement: Placement, is_adopted: bool) -> None:
        """`is_adopted`: another leader has started it, or may have answered calls in it."""
        self._placement, self._is_adopted, self.failure = placement, is_adopted, None
        successors: Collection[int] = placement.rewind.record_servers if placement.rewind else ()
        if is_adopted or not placement.rewind or len(successors) == self._worker_count:
            self._calls, self._byte_count, self._due_calls = deque(), 0, {}
            self.first_step = math.inf if is_adopted else placement.first_step
            self._first_calls, self._buffers, successors = [], {}, ()
        calls = [call for call in self._calls if call.step >= placement.first_step]
        for index in successors:
            self._due_calls[index] = deque(call for call in calls if index in call.signatures)

    def add_call(
        self, offers: Mapping[int, MetricsOffered], result: MetricsAveraged, is_complete: bool
    ) -> None:
        """`is_complete` is False if a worker was absent, or another leader computed `result`."""
        step = max(offer.step for offer in offers.values())
        if self.first_step == math.inf or not is_complete:
            self.first_step = step + 1
        signatures = {index: _compute_signature(offer) for index, offer in offers.items()}
        call = _Call(step, signatures, _address_result(result, ()))
        if any(offer.phase == "before_loops" for offer in offers.values()):
            self._first_calls += [call] if is_complete else []
        self._calls.append(call)
        self._byte_count += call.get_byte_count()
        while self._calls and (
            self._byte_count > _MAX_RETAINED_BYTES
            or self._calls[0].step < step - MAX_REWIND_STEP_COUNT
        ):
            call = self._calls.popleft()
            self._byte_count -= call.get_byte_count()
            self.first_step = max(self.first_step, call.step + 1)

    def complete_buffer_reply(self, reply: BuffersProvided) -> BuffersProvided:
        """Retain its buffers, or add the retained ones if their worker has passed that step."""
        request, buffers = reply.request, self._buffers
        if not (self._placement and request.generation == self._placement.generation):
            return reply
        if reply.buffers is None:
            return BuffersProvided(request, buffers.get((request.step, request.index)))
        buffers[request.step, request.index] = reply.buffers
        while (oldest := min(buffers))[0] < request.step - MAX_REWIND_STEP_COUNT or (
            len(buffers) > 1 and sum(map(len, buffers.values())) > _MAX_RETAINED_BYTES
        ):
            del buffers[oldest]
        return reply

    def find_first_result(self, index: int, offer: MetricsOffered) -> MetricsAveraged | None:
        """Return that of a call before the first loop, if it is retained."""
        signature = _compute_signature(offer)
        calls = (call for call in self._first_calls if call.signatures.get(index) == signature)
        return next((_address_result(call.result, [offer.offer_id]) for call in calls), None)

    def find_result(self, index: int, offer: MetricsOffered) -> MetricsAveraged | None:
        """Return None if `offer` is of a new call, or if this sets `failure`."""
        placement, signature = self._placement, _compute_signature(offer)
        if not (placement and offer.generation == placement.generation):
            return None
        if (reply := self._replies.get(index)) and offer.offer_id in reply.offer_ids:
            return reply
        rewind, is_lost = placement.rewind, False
        if rewind and index in rewind.record_servers:
            is_lost = self._is_adopted and offer.step < rewind.call_stop_step
        if offer.phase == "before_loops":
            if result := self.find_first_result(index, offer):
                return result
            is_lost = offer.step > placement.first_step or index in self._due_calls
            is_lost |= self._is_adopted and rewind is not None
        if is_lost:
            self.failure = f"the results of the calls that worker:{index} repeats are lost"
            return None
        calls = self._due_calls.get(index, deque())
        while calls:
            if (call := calls[0]).signatures[index] == signature:
                self._replies[index] = _address_result(calls.popleft().result, [offer.offer_id])
                return self._replies[index]
            if call.step > placement.first_step:  # Otherwise it may precede the record.
                self.failure = (
                    f"worker:{index} did not repeat its predecessor's call of average_metrics or "
                    f"sum_tensors at step {call.step}"
                )
                break
            calls.popleft()
        return None


def _address_result(result: MetricsAveraged, offer_ids: Collection[int]) -> MetricsAveraged:
    return msgspec.structs.replace(result, offer_ids=frozenset(offer_ids))
