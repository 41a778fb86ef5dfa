"""The random numbers that a script draws between two loops, such as the next order of its files.

A resumed script that skips its validation also skips that code's draws. The CRCs of the states at
the next loop show this. The script then runs again, and continues from the states that the earlier
run had after its validation: at its last metric call, or the last start of its own DataLoader.
"""

import dataclasses
import mmap
import zlib

from ltps.torch.restore.random_state import GeneratorSet, States, select_changed

_MAX_CRC_COUNT = 4096

skipped_validation_flags = mmap.mmap(-1, 1 << 12)
"""By the epoch that follows it. The workers of a host share them, so they reach a new process."""
_latest_states: list[States] = []
"""Only between two loops: the states at the end of the first, or at the latest validation."""


@dataclasses.dataclass(frozen=True)
class DrawRecord:
    """By the first epoch of the loop that follows the draws. Part of the checkpoint format."""

    crcs: dict[int, dict[str, int]] = dataclasses.field(default_factory=dict)
    """Of each generator that the script drew from."""
    validated_states: dict[int, States] = dataclasses.field(default_factory=dict)
    """Of the generators that both a validation and the code after it drew from."""


def record_validation() -> None:
    if _latest_states:
        _latest_states[0] = GeneratorSet().get_states()


class LoopDraws:
    def __init__(self, max_state_count: int) -> None:
        self.record = DrawRecord()
        self.is_different = False
        """Whether the script drew other numbers between skipped loops than in the earlier run."""
        self.needs_restart = False
        """Whether another run of the script would draw differently."""
        self._max_state_count = max_state_count
        self._flags = bytes(skipped_validation_flags)
        self._end_states: States = {}

    def load_record(self, record: DrawRecord) -> None:
        self.record, self.is_different, self.needs_restart = record, False, False

    def end_loop(self, next_epoch: int, saved: DrawRecord | None) -> None:
        """`saved` is that of a restored position after the loop."""
        generators = GeneratorSet()
        if saved and self._flags[next_epoch % len(self._flags)]:
            generators.set_states(saved.validated_states.get(next_epoch, {}))
        self._end_states = generators.get_states()
        _latest_states[:] = [self._end_states]

    def begin_loop(self, epoch: int, states: States, saved: DrawRecord | None) -> bool:
        """Record the draws since `end_loop`, or compare them. Return whether there were any."""
        names = select_changed(self._end_states, states).keys()
        crcs = {name: zlib.crc32(ascii(states[name]).encode()) for name in names}
        validated = _latest_states.pop() if _latest_states else {}
        if saved is None and crcs:
            validated = select_changed(select_changed(validated, self._end_states), states)
            all_states = self.record.validated_states | ({epoch: validated} if validated else {})
            self.record = DrawRecord(
                dict([*self.record.crcs.items(), (epoch, crcs)][-_MAX_CRC_COUNT:]),
                dict(list(all_states.items())[-self._max_state_count :]),
            )
        elif saved and saved.crcs and not crcs.items() <= saved.crcs.get(epoch, {}).items():
            self.is_different, index = True, epoch % len(self._flags)
            if epoch in saved.validated_states and not self._flags[index]:
                skipped_validation_flags[index], self.needs_restart = 1, True
        return bool(crcs)
