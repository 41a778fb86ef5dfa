"""The gradient that restores discarded: what was carried across the restored checkpoints."""

import msgspec

from ltps.logs.control_events import GenerationStarted
from ltps.logs.exchange_events import GradientCarried


class RestoreDiscards(msgspec.Struct):
    """Events may be added in any order. Checkpoints are identified by generation and step."""

    carried_counts: dict[tuple[int, int], int] = {}
    restored_checkpoints: set[tuple[int, int]] = set()

    def add_event(self, event: GradientCarried | GenerationStarted) -> None:
        if isinstance(event, GradientCarried):
            key = (event.generation, event.step)
            self.carried_counts[key] = self.carried_counts.get(key, 0) + event.block_count
        elif event.restored_generation is not None and not event.is_rewind:
            self.restored_checkpoints.add((event.restored_generation, event.first_step))

    def count_blocks(self) -> int:
        return sum(self.carried_counts.get(key, 0) for key in self.restored_checkpoints)
