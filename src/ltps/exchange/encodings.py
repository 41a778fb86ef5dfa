"""The encoding of each kind of traffic; journal/exchange.md has the evidence for the defaults."""

from typing import NamedTuple

from ltps.config.schema import TransportSection
from ltps.tensors.codec import ADAPTIVE, ENCODING_CODES, FP32, INT4, INT6, INT8, INT16


class Encodings(NamedTuple):
    dense: int = INT4 | ADAPTIVE
    """Of gradients and of parameter deltas. Both carry their rounding errors to the next step."""
    row_gradients: int = INT8 | ADAPTIVE
    cold_gradients: int = INT6
    """Replaces `row_gradients` for cold rows, on the hop between two sites."""
    hot_rows: int = INT16
    cold_rows: int = INT8 | ADAPTIVE


def select_encodings(transport: TransportSection, is_inter_site: bool) -> Encodings:
    dense_name = transport.get_encoding(is_inter_site, is_table=False)
    row_name = transport.get_encoding(is_inter_site, is_table=True)
    encodings = Encodings(ENCODING_CODES[dense_name]) if dense_name else Encodings()
    return Encodings(encodings.dense, *[ENCODING_CODES[row_name]] * 4) if row_name else encodings


def select_relay_encodings(transport: TransportSection) -> Encodings:
    """Return the encodings between a worker and its relay, where bytes cost little."""
    hops = select_encodings(transport, False) + select_encodings(transport, True)
    return Encodings(*[FP32 if FP32 in hops else INT16] * len(Encodings._fields))
