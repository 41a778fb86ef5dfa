"""Snapshots from which a stopping job is saved without the script's cooperation."""

from collections.abc import Callable

from ltps.exchange.assignment import WorkerState

_OFFER_COUNT = 3


class StateOffers:
    """The script's thread adds offers, and the node's thread reads them."""

    def __init__(self) -> None:
        self._offers: dict[tuple[int, int], Callable[[], WorkerState]] = {}

    def add_offer(
        self, generation: int, step: int, encode: Callable[[], WorkerState] | None
    ) -> None:
        """Without `encode`, withdraw all offers, because the model may have diverged."""
        offers = self._offers | {(generation, step): encode} if encode else {}
        self._offers = {key: offers[key] for key in sorted(offers)[-_OFFER_COUNT:]}

    def encode_state(self, generation: int, step: int) -> WorkerState | None:
        encode = self._offers.get((generation, step))
        try:
            return encode() if encode else None
        except ValueError:  # The state is too large, which the script's own capture reports.
            self._offers = {}
            return None
