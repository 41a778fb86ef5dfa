"""A worker's side of the calls that concern all workers; see coordinator/script_requests.py."""

import itertools
import math
from collections.abc import Callable

import msgspec

from ltps.control import script_messages as messages
from ltps.control.clock import get_hang_timeout
from ltps.control.session import SessionNode
from ltps.control.tensor_sums import EncodedArrays
from ltps.link.interfaces import Message, NodeContext
from ltps.worker.state_offers import StateOffers

MAX_ACTIVE_TIMEOUT_COUNT = 12
"""After this many stall timeouts in one step, a validation counts as an endless loop."""
_ACTIVITY_REPORTS_PER_TIMEOUT = 8


class ScriptSession(SessionNode):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context, "worker")
        self.finish_request: messages.FinishRequested | None = None
        """The script's thread sets it too, so that its own call takes effect at once."""
        self._finish_generation = 0
        """Of the latest FinishConfirmed."""
        self.script_generation = 0
        """The latest one in which the script had to restore its state, unlike in a rewind."""
        self._restored_step = 0
        self.first_repeatable_step = 0
        """See `GradientsOffered`."""
        self.offers = StateOffers()
        self.buffer_reply: messages.BuffersProvided | None = None
        self.has_outdated_metrics = False
        """Whether the next offer is of an earlier version than its step."""
        self.script_phase: messages.ScriptPhase = "between_steps"
        """That of the next offer."""
        self.lacks_exported_buffers = False
        """Whether the script's metrics are of other buffers than the finished job's."""
        self._buffer_requests: list[messages.BuffersRequested] = []
        self.has_pushed_step: Callable[[int], bool] = lambda step: False
        self.is_idle: Callable[[], bool] = lambda: False
        """Set by the owner: whether the script waits for readers or for the end of the job."""
        self.loop_progress: messages.LoopProgress | None = None
        self.idle_step_count = 0
        """Both are set by the script's thread, before it pushes a batch."""
        self.poll_activity: Callable[[], bool] = lambda: False
        self.get_replayed_count: Callable[[], int] = lambda: 0
        self._replayed_count = 0
        self._activity_interval_s = get_hang_timeout(context.config) / _ACTIVITY_REPORTS_PER_TIMEOUT
        self._activity_time = self._step_time = 0.0
        self._checked_version: object = None
        self._offer_ids = itertools.count(int.from_bytes(context.network.peer_id[:7]))
        self._call_indexes = itertools.count()
        self._offer: messages.MetricsOffered | None = None
        self._result: messages.MetricsAveraged | None = None
        self._averaging: messages.AveragingStarted | None = None

    @property
    def averaged_metrics(self) -> dict[str, float] | None:
        """The result of the latest offer, or its own values once a rollback has undone it."""
        if self._offer and self._offer.generation < self._generation:
            return self._offer.values
        return (
            None
            if self._result is None or self._result.values is None
            else dict(self._result.values)
        )

    @property
    def summed_arrays(self) -> EncodedArrays | str | None:
        """Like `averaged_metrics`. A string is an error."""
        if self._offer and self._offer.generation < self._generation:
            return self._offer.arrays
        return self._result.sums if self._result else None

    @property
    def is_averaging(self) -> bool:
        return bool(self._offer and self._offer.generation >= self._generation and not self._result)

    @property
    def is_job_stopping(self) -> bool:
        return self._reply.is_stopping or self.job_outcome is not None

    @property
    def finish_step(self) -> float:
        """The first step that a script has asked all workers not to start."""
        if (request := self.finish_request) is None:
            return math.inf
        is_undone = (
            0 < request.generation < self.script_generation and self._restored_step < request.step
        )
        return math.inf if is_undone else request.step

    def may_leave(self, step: int) -> bool:
        """Shards take a departure for the end of the data, so all workers must know of a stop."""
        return step < self.finish_step or self._finish_generation == self._generation

    def request_finish(self, request: messages.FinishRequested) -> None:
        if self.script_generation <= request.generation < self._generation:
            request = msgspec.structs.replace(request, generation=self._generation)
        if request.step < self.finish_step:
            self.finish_request = request
        self._send_persistent(request)

    def _begin_generation(self, generation: int, first_step: int) -> None:
        if self.finish_step == math.inf:  # Or `first_step` could revive an undone request.
            self.finish_request = None
        self._restored_step, self._generation, self.loop_progress = first_step, generation, None
        self.script_generation, self.first_repeatable_step = generation, 0
        if self.finish_step == math.inf:
            self._persistent_messages.pop(messages.FinishRequested, None)

    def _continue_generation(self, generation: int) -> None:
        """Repeat the script's open calls after a rewind, since the leader has dropped them."""
        previous, self._generation = self._generation, generation
        if self.finish_request and self.finish_step < math.inf:
            self.request_finish(self.finish_request)
        request = self._persistent_messages.get(messages.BuffersRequested)
        if isinstance(request, messages.BuffersRequested):
            self._send_persistent(msgspec.structs.replace(request, generation=generation))
        if self._offer and self._offer.generation == previous:
            self._offer = msgspec.structs.replace(self._offer, generation=generation)
            if self.is_averaging:
                self._send_persistent(self._offer)

    def request_buffers(self, request: messages.BuffersRequested) -> None:
        """Set `buffer_reply` to the reply, once that arrives."""
        self.buffer_reply = None
        self._send_persistent(request)

    def _provide_buffers(self, request: messages.BuffersRequested) -> bool:
        """Return False if the script has yet to reach the step of `request`."""
        generation, step = request.generation, request.step
        key = self.script_generation if generation == self._generation else generation
        state = self.offers.encode_state(key, step, is_for_validation=True)
        has_passed = self.has_pushed_step(step) or self.is_idle()
        if state is None and (generation, True) > (self._generation, has_passed):
            return False
        buffers = state.buffers if state and state.get_buffer_version() == step else None
        self._send_to_leader(messages.BuffersProvided(request, buffers))
        return True

    def offer_metrics(
        self,
        generation: int,
        step: int,
        values: dict[str, float],
        weight: float,
        progress: messages.LoopProgress | None,
        arrays: EncodedArrays | None = None,
    ) -> None:
        """Start an averaging, which lasts while `is_averaging`."""
        is_repeated = self._result is not None and self._result.values is None
        if arrays is None:
            is_repeated |= self.lacks_exported_buffers or self.has_outdated_metrics
            self.has_outdated_metrics = False
        self._result, position = None, progress or self.loop_progress
        self._offer = messages.MetricsOffered(
            next(self._offer_ids),
            generation,
            step,
            values,
            weight,
            progress,
            is_repeated,
            position,
            arrays,
            self.script_phase,
            next(self._call_indexes),
        )
        self._send_persistent(self._offer)

    def poll(self, now: float) -> float:
        if requests := self._buffer_requests:
            self._buffer_requests = [item for item in requests if not self._provide_buffers(item)]
        if (
            (averaging := self._averaging)
            and averaging.generation == self._generation
            and not (self.is_averaging or self.job_outcome)
            and (
                (has_pushed := self.has_pushed_step(step := averaging.step))
                or self.is_idle()
                or self._has_passed(averaging.barrier)
            )
        ):
            self._averaging = None
            self._send_to_leader(
                messages.AveragingDeclined(self._generation, step, self.loop_progress, has_pushed)
            )
        if self._clock.now - self._activity_time >= self._activity_interval_s:
            self._report_activity(self._clock.now)
        return super().poll(now)

    def _has_passed(self, barrier: messages.LoopProgress | None) -> bool:
        progress = self.loop_progress
        return bool(barrier and progress and progress > barrier)

    def _report_activity(self, now: float) -> None:
        version, is_active = (self._generation, self._get_steps()), self.poll_activity()
        max_duration_s = MAX_ACTIVE_TIMEOUT_COUNT * self._context.config.cluster.stall_timeout_s
        if (count := self.get_replayed_count()) != self._replayed_count:  # A replay is finite.
            self._replayed_count, self._step_time = count, now
        if version != self._checked_version:
            self._checked_version, self._step_time = version, now
        elif is_active and now - self._step_time < max_duration_s:
            self._send_to_leader(messages.ScriptActive())
        self._activity_time = now

    def _handle_leader_message(self, message: Message) -> None:
        match message:
            case messages.FinishRequested():
                self.request_finish(message)
            case messages.FinishConfirmed():
                self._finish_generation = message.generation
            case messages.BuffersRequested():
                self._buffer_requests.append(message)
            case messages.BuffersProvided():
                if self._persistent_messages.get(messages.BuffersRequested) == message.request:
                    del self._persistent_messages[messages.BuffersRequested]
                    self.buffer_reply = message
            case messages.AveragingStarted():
                self._averaging = message
            case messages.MetricsAveraged() if self._offer:
                if self._offer.offer_id in message.offer_ids:
                    # A new leader gets the result before any later offer, which is inserted anew.
                    self._persistent_messages.pop(messages.MetricsOffered, None)
                    self._persistent_messages[messages.MetricsAveraged] = message
                    self._result, self._averaging = message, None
                    self.first_repeatable_step = self._offer.step + 1
