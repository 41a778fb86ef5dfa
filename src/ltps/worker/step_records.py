"""Sends a worker's state before each step to another host, for a successor to start from."""

from collections import deque

from ltps.control.rewind_messages import StepRecorded
from ltps.exchange.assignment import Assignment, WorkerState
from ltps.link.interfaces import Network, Peer, Priority

_RETAINED_RECORD_COUNT = 32


def select_record_server(assignment: Assignment, worker: Peer) -> Peer:
    """Return a server of another host and of the worker's site, as far as there is one."""

    def get_rank(server: Peer) -> tuple[bool, bool]:
        return server.address[0] == worker.address[0], server.site != worker.site

    servers = list(dict.fromkeys(assignment.routings[-1].shard_servers))
    best_rank = min(map(get_rank, servers))
    candidates = [server for server in servers if get_rank(server) == best_rank]
    return candidates[worker.index % len(candidates)]


class StepRecords:
    def __init__(self, network: Network) -> None:
        self._network = network
        self.problem: str | None = None
        """Why the script has made no record of its latest step."""
        self._records: deque[WorkerState] = deque(maxlen=_RETAINED_RECORD_COUNT)
        self._unsent_count = 0
        self._destination: tuple[Assignment, Peer] | None = None

    def add_record(self, record: WorkerState | str) -> None:
        self.problem = record if isinstance(record, str) else None
        if not isinstance(record, str):
            self._records.append(record)
            self._unsent_count += 1

    def begin_generation(self, first_step: int | None) -> None:
        """After a rewind to `first_step`, the later records remain valid, and are sent again."""
        kept = [] if first_step is None else [r for r in self._records if r.step >= first_step]
        self._records, self._unsent_count = deque(kept, _RETAINED_RECORD_COUNT), len(kept)

    def send_records(self, assignment: Assignment, worker: Peer) -> None:
        if not self._unsent_count:
            return
        if self._destination is None or self._destination[0] is not assignment:
            self._destination = assignment, select_record_server(assignment, worker)
            self._network.add_peer(self._destination[1])
        for state in list(self._records)[-self._unsent_count :]:
            message = StepRecorded(assignment.generation, worker.index, state)
            self._network.send_message(self._destination[1].peer_id, message, Priority.BULK)
        self._unsent_count = 0
