"""Whether a hop has all gradient up to a closed stage, as a checkpoint of that step requires."""

from collections.abc import Collection

from ltps.exchange.push.inbox import SealedMessage, Sender
from ltps.exchange.wire.messages import EndMarker
from ltps.link.interfaces import PeerId


class ResidualTracker:
    """It errs only toward a residual, and is exact after a flush of all senders."""

    def __init__(self, staleness_bound: int) -> None:
        self._staleness_bound = staleness_bound
        self._expiry_steps: dict[PeerId, int] = {}
        """By sender: the last step that the missing part of its sealed messages may join."""

    def record_stage(
        self, closed: EndMarker, messages: list[SealedMessage], senders: Collection[Sender]
    ) -> bool:
        """Return whether gradient of the stage `closed`, or of an earlier one, may follow."""
        for message in messages:
            marker, peer_id = message.marker, message.peer.peer_id
            if marker.absent_workers or message.accepted_count < marker.chunk_count:
                self._expiry_steps[peer_id] = closed.step + self._staleness_bound
            elif marker.is_flush:  # It has waited for all receipts, and holds the whole residual.
                self._expiry_steps.pop(peer_id, None)
        self._expiry_steps = {
            peer_id: step for peer_id, step in self._expiry_steps.items() if step > closed.step
        }
        return (
            bool(self._expiry_steps)
            or any(item.marker.has_residual for item in messages if item.marker.step == closed.step)
            or any(_has_undelivered_message(sender, closed) for sender in senders)
        )


def _has_undelivered_message(sender: Sender, closed: EndMarker) -> bool:
    due_step = min(closed.step, sender.stop_step - 1)
    if sender.last_ended_step < due_step >= sender.first_step and sender.get_worker_count():
        return True
    return any(
        (step, stage) <= (closed.step, closed.stage)
        for stage, stream in sender.streams.items()
        for step in stream.messages
    )
