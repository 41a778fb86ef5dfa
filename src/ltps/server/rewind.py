"""What a server keeps of its last generation, so that the next one needs no checkpoint."""

from collections import defaultdict

from ltps.control.rewind_messages import MAX_REWIND_STEP_COUNT, ShardsOffered, StepRecorded
from ltps.exchange.assignment import WorkerState
from ltps.exchange.owner.history import OwnerHistory
from ltps.tensors.shard_state import ShardState

MAX_RECORD_BYTES_PER_WORKER = 8 << 20


class RewindError(Exception):
    """The server does not hold the requested version."""


class RewindSource:
    """The shards and the workers' records of one generation, while it runs and after its fence."""

    def __init__(self, generation: int = 0, states: dict[int, ShardState] | None = None) -> None:
        self.generation = generation
        self.states = {} if states is None else states
        """The data plane adds and removes shards."""
        self.initial_records: dict[int, WorkerState] = {}
        """By worker index: those of the first step of a rewound generation, for successors."""
        self._records: dict[int, dict[int, WorkerState]] = defaultdict(dict)
        """By worker index and step."""

    def get_size(self) -> int:
        return sum(state.get_size() for state in self.states.values())

    def add_record(self, message: StepRecorded) -> None:
        records = self._records[message.index]
        records[message.state.step] = message.state
        size = sum(len(item.buffers) + len(item.trainer_state) for item in records.values())
        while len(records) > MAX_REWIND_STEP_COUNT or (
            size > MAX_RECORD_BYTES_PER_WORKER and len(records) > 1
        ):
            oldest = records.pop(min(records))
            size -= len(oldest.buffers) + len(oldest.trainer_state)

    def inherit_records(self, source: "RewindSource", first_step: int) -> None:
        """Take the records of `first_step`, to which `source` has been rewound."""
        for index, records in source._records.items():
            if record := records.get(first_step):
                self.initial_records[index] = self._records[index][first_step] = record

    def create_offer(self, next_generation: int) -> ShardsOffered:
        owned_steps = {shard: list(_get_histories(state)) for shard, state in self.states.items()}
        record_steps = {index: sorted(records) for index, records in self._records.items()}
        return ShardsOffered(next_generation, self.generation, owned_steps, {}, record_steps)

    def restore_shards(
        self, generation: int, step: int, shards: list[int]
    ) -> tuple[dict[int, ShardState], list[OwnerHistory]]:
        """Return `shards` at version `step` of `generation`. They stay on offer at that version."""
        histories = []
        for shard in shards:
            state = self.states.get(shard) if generation == self.generation else None
            if state is None or (history := _get_histories(state).get(step)) is None:
                raise RewindError(
                    f"version {step} of generation {generation} of shard {shard} is not in memory"
                )
            histories.append(history)
        for shard in shards:
            self.states[shard].undo_log.restore_version(step)
        return {shard: self.states[shard] for shard in shards}, histories


def _get_histories(state: ShardState) -> dict[int, OwnerHistory]:
    """Return that of each version that lacks no batch."""
    return {key: item for key, item in state.undo_log.get_annotations().items() if item}
