"""Snapshots from which a stopping job is saved without the script's cooperation."""

from collections.abc import Callable

from ltps.exchange.assignment import WorkerState

_OFFER_COUNT = 3
_Offers = dict[tuple[int, int], Callable[[], WorkerState]]
"""By generation and step."""


class StateOffers:
    """The script's thread adds offers, and the node's thread reads them."""

    def __init__(self) -> None:
        self._offers: _Offers = {}
        self._validation_offers: _Offers = {}
        """Also those after a bad step, which only a validated checkpoint may have."""

    def add_offer(
        self, generation: int, step: int, encode: Callable[[], WorkerState] | None
    ) -> None:
        """Without `encode`, withdraw all offers, because the model may have diverged."""
        if encode:
            self.add_validation_offer(generation, step, encode)
        self._offers = _keep_newest(self._offers | {(generation, step): encode}) if encode else {}

    def add_validation_offer(
        self, generation: int, step: int, encode: Callable[[], WorkerState]
    ) -> None:
        """Provide the state only to the workers that validate with its buffers."""
        self._validation_offers = _keep_newest(
            self._validation_offers | {(generation, step): encode}
        )

    def encode_state(
        self, generation: int, step: int, is_for_validation: bool = False
    ) -> WorkerState | None:
        offers = self._validation_offers if is_for_validation else self._offers
        encode = offers.get((generation, step))
        try:
            return encode() if encode else None
        except ValueError:  # The state is too large, which the script's own capture reports.
            self._offers, self._validation_offers = {}, {}
            return None


def _keep_newest(offers: _Offers) -> _Offers:
    return {key: offers[key] for key in sorted(offers)[-_OFFER_COUNT:]}
