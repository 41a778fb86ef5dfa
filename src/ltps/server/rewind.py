"""What a server keeps of its last generation, so that the next one needs no checkpoint."""

from collections import defaultdict

from ltps.control.messages import RestoreShards
from ltps.control.rewind_messages import MAX_REWIND_STEP_COUNT, ShardsOffered, StepRecorded
from ltps.exchange.assignment import WorkerState
from ltps.exchange.owner.history import VersionHistory
from ltps.server.standby import StandbyReceiver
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

    def create_offer(self, next_generation: int, standbys: StandbyReceiver) -> ShardsOffered:
        offer = ShardsOffered(next_generation, self.generation)
        for shard, state in self.states.items():
            offer.owned_steps[shard] = _list_versions(state.undo_log.get_annotations())
        for copy in standbys.list_copies():
            steps = offer.standby_steps.setdefault(copy.state.shard, [])
            steps += _list_versions(copy.get_histories(self.generation))
        offer.record_steps.update({index: sorted(item) for index, item in self._records.items()})
        return offer

    def restore_shards(
        self, request: RestoreShards, standbys: StandbyReceiver
    ) -> tuple[dict[int, ShardState], dict[int, VersionHistory]]:
        """Return the requested shards, which stay on offer at that version as owned ones."""
        states, step = {}, request.step
        for shard in request.shards:
            is_source = request.source_generation == self.generation
            if (state := self._restore_shard(shard, step, standbys) if is_source else None) is None:
                raise RewindError(
                    f"step {step} of generation {request.source_generation} of shard {shard} is "
                    "not in memory"
                )
            states[shard] = self.states[shard] = state
        return states, {key: item.undo_log.get_annotations()[step] for key, item in states.items()}

    def _restore_shard(self, shard: int, step: int, standbys: StandbyReceiver) -> ShardState | None:
        state = self.states.get(shard)
        if state and step in _list_versions(state.undo_log.get_annotations()):
            state.undo_log.restore_version(step)
            return state
        for copy in standbys.list_copies():
            versions = _list_versions(copy.get_histories(self.generation))
            if copy.state.shard == shard and step in versions:
                standbys.remove_copy(copy)
                return copy.restore_version(self.generation, step)
        return None


def _list_versions(histories: dict[int, VersionHistory]) -> list[int]:
    return [version for version, history in histories.items() if history.is_complete]
