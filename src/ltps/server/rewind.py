"""What a server keeps of its last generation, so that the next one needs no checkpoint."""

from collections import defaultdict

from ltps.control.messages import RestoreShards
from ltps.control.rewind_messages import MAX_REWIND_STEP_COUNT, ShardsOffered, StepRecorded
from ltps.exchange.assignment import WorkerState
from ltps.exchange.owner.history import VersionHistory
from ltps.server.standby import StandbyCopy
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

    def create_offer(self, next_generation: int, copies: dict[int, StandbyCopy]) -> ShardsOffered:
        return ShardsOffered(
            next_generation,
            self.generation,
            {shard: list(self._get_owned_histories(shard)) for shard in self.states},
            {shard: list(self._get_standby_histories(copy)) for shard, copy in copies.items()},
            {index: sorted(records) for index, records in self._records.items()},
        )

    def restore_shards(
        self, request: RestoreShards, copies: dict[int, StandbyCopy]
    ) -> tuple[dict[int, ShardState], dict[int, VersionHistory]]:
        """Return the requested shards, which stay on offer at that version as owned ones."""
        histories, step = {}, request.step
        for shard in request.shards:
            versions = self._get_owned_histories(shard) if shard in self.states else {}
            if step in versions and request.source_generation == self.generation:
                self.states[shard].undo_log.restore_version(step)
            else:
                versions = self._get_standby_histories(copies[shard]) if shard in copies else {}
                if step not in versions or request.source_generation != self.generation:
                    raise RewindError(
                        f"step {step} of generation {request.source_generation} of shard {shard} "
                        "is not in memory"
                    )
                self.states[shard] = copies.pop(shard).restore_version(self.generation, step)
            histories[shard] = versions[step]
        return {shard: self.states[shard] for shard in request.shards}, histories

    def _get_owned_histories(self, shard: int) -> dict[int, VersionHistory]:
        return _select_complete_versions(self.states[shard].undo_log.get_annotations())

    def _get_standby_histories(self, copy: StandbyCopy) -> dict[int, VersionHistory]:
        return _select_complete_versions(copy.get_histories(self.generation))


def _select_complete_versions(histories: dict[int, VersionHistory]) -> dict[int, VersionHistory]:
    return {version: history for version, history in histories.items() if history.is_complete}
