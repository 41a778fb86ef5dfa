"""A worker's side of the calls that concern all workers; see coordinator/script_requests.py."""

import math
from collections.abc import Callable

from ltps.control import script_messages as messages
from ltps.control.session import SessionNode
from ltps.link.interfaces import Message, NodeContext


class ScriptSession(SessionNode):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context, "worker")
        self.finish_step: float = math.inf
        """The first step that a script has asked all workers not to start."""
        self.averaged_metrics: dict[str, float] | None = None
        self.has_passed_step: Callable[[int], bool] = lambda step: False
        """Set by the owner: whether the script cannot offer metrics for that version any more."""
        self._offer_count = 0
        self._averaging: messages.AveragingStarted | None = None

    def request_finish(self, step: int, reason: str) -> None:
        self.finish_step = min(self.finish_step, step)
        self._send_persistent(messages.FinishRequested(step, reason))

    def offer_metrics(
        self, generation: int, step: int, values: dict[str, float], weight: float
    ) -> None:
        """Start an averaging, which ends when `averaged_metrics` is set."""
        self._offer_count += 1
        self.averaged_metrics = None
        self._send_persistent(
            messages.MetricsOffered(self._offer_count, generation, step, values, weight)
        )

    def poll(self, now: float) -> float:
        if (
            (averaging := self._averaging)
            and messages.MetricsOffered not in self._persistent_messages
            and averaging.generation <= self._generation
            and (averaging.generation < self._generation or self.has_passed_step(averaging.step))
        ):
            self._averaging = None
            self._send_to_leader(messages.AveragingDeclined(averaging.number))
        return super().poll(now)

    def _handle_leader_message(self, message: Message) -> None:
        match message:
            case messages.FinishRequested():
                self.request_finish(message.step, message.reason)
            case messages.AveragingStarted():
                self._averaging = message
            case messages.MetricsAveraged() if message.number == self._offer_count:
                self._persistent_messages.pop(messages.MetricsOffered, None)
                self.averaged_metrics = message.values
