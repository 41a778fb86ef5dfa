"""The messages with which the coordinator finds the host that has a job's warm start."""

from ltps.checkpoint.warm_start.offer import WarmStartOffer
from ltps.link.interfaces import Message
from ltps.tensors.model import ModelSpec


class InspectWarmStart(Message, frozen=True):
    generation: int
    model: ModelSpec | None
    """Set for the launcher that is selected to serve the warm start."""


class WarmStartInspected(Message, frozen=True):
    generation: int
    offer: WarmStartOffer
