"""A client's copy of one tile: the newest values that each next hop has published."""

from dataclasses import dataclass, field

from ltps.exchange.compact.row_encoding import decode_rows
from ltps.exchange.plans.plan import NO_VALUES, Plan, Rows
from ltps.exchange.wire.payloads import TileValues
from ltps.link.interfaces import PeerId
from ltps.tensors.layout import Ids, Values


@dataclass(slots=True)
class _Part:
    positions: Ids
    version: int = -1
    values: Values = field(default_factory=lambda: NO_VALUES)
    is_whole: bool = False
    differences: dict[int, tuple[int, Values]] = field(default_factory=dict)
    """By the version that they await: the version that they give, and their values."""


class Tile:
    def __init__(self, plan: Plan, positions: dict[PeerId, Ids]) -> None:
        """`positions` are those of each next hop."""
        self.plan = plan
        self.version = -1
        """Of the oldest part."""
        self._parts = {peer_id: _Part(item) for peer_id, item in positions.items()}
        self._newer_count = 0

    def get_positions(self, peer_id: PeerId) -> Ids:
        return self._parts[peer_id].positions

    @property
    def has_whole_part(self) -> bool:
        """Whether a next hop has sent values instead of rounded differences."""
        return any(part.is_whole for part in self._parts.values())

    def add_values(self, source: PeerId, header: TileValues, values: Values) -> bool:
        """Return whether `self.version` has increased."""
        part = self._parts[source]
        if header.version <= (previous := part.version):
            return False
        if header.base_version is None:
            self.plan.check_values(part.positions, values)
            part.version, part.values, part.is_whole = header.version, values, True
            part.differences = {
                key: item for key, item in part.differences.items() if key >= part.version
            }
        else:
            values, _ = decode_rows(self.plan, part.positions, header.encodings or b"", values)
            part.differences[header.base_version] = header.version, values
        while part.version in part.differences:
            part.version, values = part.differences.pop(part.version)
            part.values, part.is_whole = part.values + values, False
        self._newer_count += previous == self.version < part.version
        if self._newer_count < len(self._parts):
            return False
        self.version = min(item.version for item in self._parts.values())
        self._newer_count = sum(item.version > self.version for item in self._parts.values())
        return True

    def write_values(self, rows: Rows) -> None:
        for part in self._parts.values():
            rows.store_rows(part.positions, part.values)
