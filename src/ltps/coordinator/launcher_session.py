"""A launcher's connection to the leading coordinator."""

import itertools
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field

from ltps.checkpoint.format import Manifest
from ltps.checkpoint.records import GenerationRecord
from ltps.checkpoint.replication import (
    STORAGE_ERRORS,
    Download,
    PartExchange,
    PartLocation,
    StoreSink,
)
from ltps.checkpoint.score import Score
from ltps.checkpoint.store import CheckpointStore
from ltps.checkpoint.warm_start.provider import WarmStartProvider
from ltps.control import messages
from ltps.control.best_messages import (
    BestChanged,
    BestRescored,
    CheckpointScored,
    CheckpointsPinned,
)
from ltps.control.exit_messages import ServersListed, WorkerExited
from ltps.control.leader_hint import select_forwarders, write_hint
from ltps.control.placement_messages import DepartureRequested, DrainEnded, DrainRequested
from ltps.control.reader_messages import WorkerRequested
from ltps.control.script_messages import FinishRequested
from ltps.control.session import SessionNode
from ltps.control.warm_start_messages import InspectWarmStart, WarmStartInspected
from ltps.exchange.assignment import EXPORTING_EXIT_CODES
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId, Role

DownloadCallback = Callable[[Manifest | None, str | None], None]

_CONCURRENT_PART_COUNT = 4
_MAX_ATTEMPT_COUNT = 5
_PEER_IDS_PER_DATAGRAM = 20
_UNANSWERED_HEARTBEAT_COUNT = 2
_MAX_REPEATED_EXIT_COUNT = 64
_RECORD_REQUEST_NUMBER = -1


@dataclass
class _CheckpointDownload:
    store: CheckpointStore
    on_done: DownloadCallback
    step: int | None
    min_step: int
    """The newest checkpoint is at least at this step."""
    attempt_count: int = 0
    failure_time: float | None = None
    """Set between a failed attempt and its retry."""
    outage_time: float | None = None
    """Since when a part has had no replica on a responsive server."""
    queued_parts: list[PartLocation] = field(default_factory=list)
    active_parts: dict[str, Download] = field(default_factory=dict)


class CoordinatorClient(SessionNode):
    """`outcome` is the job's."""

    has_scripts = False
    """If set, the servers and the coordinator run until the owner calls `acknowledge_end`."""

    def __init__(self, context: NodeContext, is_collector: bool = False) -> None:
        super().__init__(context, "launcher", is_collector)
        self.drain_result: DrainEnded | None = None
        self.worker_requests: deque[WorkerRequested] = deque()
        """The owner removes each one, and starts a worker for it."""
        self.blocked_processes: list[PeerId] = []
        """Set by the owner: the processes that are running, although their event loops are not."""
        self.best_change: BestChanged | None = None
        self.result: messages.ResultDecided | None = None
        self.have_scripts_ended = False
        """Whether the leader awaits no host's workers."""
        self._completed_indexes: frozenset[int] = frozenset()
        self.located_record: GenerationRecord | None = None
        """The run's record at the latest `request_record`, or start of a download."""
        self._warm_start = WarmStartProvider(context.config, reads_urls=is_collector)
        self._exchange = PartExchange(
            context.network, context.executor, self._warm_start.read_range
        )
        self._downloads: deque[_CheckpointDownload] = deque()
        self._request_number = 0
        self._servers: list[Peer] = []
        self._exited_workers: list[tuple[PeerId, int]] = []
        """Each with the sequence number of the last heartbeat before its exit."""
        self._leaderless_exits: deque[PeerId] = deque(maxlen=_MAX_REPEATED_EXIT_COUNT)

    @property
    def step(self) -> int | None:
        return self.job_step

    @property
    def collectors(self) -> list[Peer]:
        return list(self._peers.values())

    @property
    def server_count(self) -> int:
        return len(self._servers)

    @property
    def is_stopping(self) -> bool:
        """Whether the leader is about to end the job."""
        return self._is_registered and self._reply.is_stopping

    def request_checkpoint(self, step: int | None = None) -> None:
        """Ask for a checkpoint at `step`, or else for one that is newer than `saved_step`."""
        self._send_persistent(messages.CheckpointRequested(step or (self.saved_step or 0) + 1))

    def request_finish(self, reason: str) -> None:
        """Let the job finish after the steps in progress."""
        self._send_persistent(FinishRequested(0, reason))

    def pin_checkpoints(self, first_step: int, stop_step: int | None) -> None:
        self._send_persistent(CheckpointsPinned(first_step, stop_step))

    def report_score(self, score: Score, history_id: str | None) -> None:
        """Offer a pinned checkpoint, or the newest one, as the best."""
        self._send_persistent(CheckpointScored(score, history_id))

    def replace_best_score(self, score: Score) -> None:
        self._send_persistent(BestRescored(score))

    def request_departure(self) -> None:
        self._send_to_leader(DepartureRequested())

    def request_drain(self, node: str) -> None:
        """Move all work off a server ("server:3") or a host (its id or IP address)."""
        self.drain_result = None
        self._send_persistent(DrainRequested(node))

    def report_process_exit(
        self, role: Role, local_index: int, peer_id: PeerId | None, reason: str
    ) -> None:
        """Spare the coordinator the failure timeout for a child process that has exited."""
        slot = messages.Slot(self._context.host_id, role, local_index)
        self._send_to_leader(messages.ChildExited(slot, peer_id, reason))
        if role == "worker" and peer_id:
            self._exited_workers.append((peer_id, self._sequence))

    def _complete_registration(self, identity: Peer) -> None:
        super()._complete_registration(identity)
        for peer_id in self._leaderless_exits:
            self._send_to_leader(WorkerExited(peer_id))

    def _update_forwarders(self) -> None:
        forwarders = select_forwarders(self._servers, self._network.peer_id[0])
        for server in forwarders:
            self._network.add_peer(server)
        if (memory := self._context.hint_memory) and (leader := self._leader):
            label = self._reply.leader_index, self._reply.leader_site
            peer = Peer(leader, self._network.get_address(leader), "coordinator", *label)
            write_hint(memory, peer, forwarders)

    def _report_exits_to_servers(self) -> None:
        """Report the exits after which no leader has answered. Call it after a heartbeat."""
        exits = [item for item in self._exited_workers if item[1] >= self._reply.sequence]
        if self._sequence - self._reply.sequence <= _UNANSWERED_HEARTBEAT_COUNT:
            self._exited_workers = exits
            return
        self._exited_workers = []
        self._leaderless_exits.extend(peer_id for peer_id, _ in exits)
        for (peer_id, _), server in itertools.product(exits, self._servers):
            self._network.add_peer(server)
            self._network.send_message(server.peer_id, WorkerExited(peer_id))

    def download_checkpoint(
        self, store: CheckpointStore, on_done: DownloadCallback, step: int | None = None
    ) -> None:
        """Copy the checkpoint at `step`, or the newest one, then call `on_done(manifest, error)`.

        Both arguments are None if there is none. Downloads run one at a time.
        """
        self._downloads.append(_CheckpointDownload(store, on_done, step, self.saved_step or 0))
        if len(self._downloads) == 1:
            self._locate_checkpoint()

    def request_record(self) -> None:
        """Set `located_record` without a download. A change of the leader drops the request."""
        if not self._downloads:
            self._send_to_leader(messages.LocateCheckpoint(_RECORD_REQUEST_NUMBER, None))

    def report_scripts(self, completed_indexes: frozenset[int]) -> None:
        """Report that this host's workers have exited."""
        self._completed_indexes |= completed_indexes
        self._send_persistent(messages.ScriptsEnded(self._completed_indexes))

    def acknowledge_end(self, message: messages.EndAcknowledged) -> None:
        self._send_persistent(message)

    def _handle_leader_message(self, message: Message) -> None:
        match message:
            case messages.EndJob():
                self._set_outcome(message.outcome)
                if not self.has_scripts:
                    self.acknowledge_end(messages.EndAcknowledged())
            case messages.ScriptsEnded(indexes):
                self.have_scripts_ended = True
                if not indexes <= self._completed_indexes:
                    self.report_scripts(indexes)  # A later leader may not hear from their hosts.
            case messages.ResultDecided():
                self.result = self.result or message
            case InspectWarmStart(generation, model):
                self._context.executor.submit(
                    lambda: WarmStartInspected(generation, self._warm_start.inspect_source(model)),
                    lambda reply, now: self._send_to_leader(reply.result()),
                )
            case BestChanged():
                self.best_change = message
            case ServersListed():
                self._servers = message.servers
                self._update_forwarders()
            case WorkerRequested():
                self.worker_requests.append(message)
            case DrainEnded():
                self._persistent_messages.pop(DrainRequested, None)
                self.drain_result = message
            case messages.CheckpointLocated() if message.number == _RECORD_REQUEST_NUMBER:
                self.located_record = message.record
            case messages.CheckpointLocated() if message.number == self._request_number:
                if self._persistent_messages.pop(messages.LocateCheckpoint, None) is None:
                    return
                self.located_record = message.record
                step = message.manifest.checkpoint_id.step if message.manifest else 0
                if self._downloads[0].step is None and step < self._downloads[0].min_step:
                    saved_step = self._downloads[0].min_step
                    self._fail_attempt(f"no running store has the saved step {saved_step}")
                elif message.manifest is None:
                    self._finish_download(None, None)
                elif not self._wait_for_replicas(message.locations):
                    self._downloads[0].queued_parts = list(message.locations)
                    self._download_parts(message.manifest)

    def _handle_peer_message(self, source: PeerId, message: Message) -> None:
        self._exchange.handle_message(source, message)

    def _handle_tick(self) -> None:
        self._report_blocked_processes()
        self._report_exits_to_servers()
        clock = self._clock
        self._exchange.expire_downloads(clock.tick_interval_s, 3 * clock.failure_timeout_s)
        if self.saved_step is not None:
            self._warm_start.release_source()
        if not self._downloads:
            return
        failure_time = self._downloads[0].failure_time
        if failure_time is not None and clock.has_elapsed(failure_time, 0.5):
            self._locate_checkpoint()
        elif (
            self.outcome
            and clock.now - self._reply_time > self._get_leader_timeout()
            and self._persistent_messages.pop(messages.LocateCheckpoint, None)
        ):
            self._finish_download(None, "the job has ended and no coordinator answers")

    def _is_collecting_model(self) -> bool:
        outcome = self.job_outcome
        return bool(self._is_collector and outcome and outcome.exit_code in EXPORTING_EXIT_CODES)

    def _wait_for_replicas(self, locations: list[PartLocation]) -> bool:
        """Return True if the final checkpoint is to be located again, at the cost of no attempt."""
        download, now = self._downloads[0], self._clock.now
        is_final = download.step is None and self._is_collecting_model()
        if not is_final or all(location.replicas for location in locations):
            download.outage_time = None
            return False
        download.outage_time = download.outage_time or now
        if now - download.outage_time > self._get_leader_timeout():
            return False
        download.attempt_count -= 1
        download.failure_time = now
        return True

    def _get_leader_timeout(self) -> float:
        """Return how long a download waits for a leader. The servers stay as long for a model."""
        if self._is_collecting_model():
            return self._context.config.cluster.stall_timeout_s
        return 3 * self._clock.failure_timeout_s

    def _report_blocked_processes(self) -> None:
        peer_ids = self.blocked_processes
        for start in range(0, len(peer_ids), _PEER_IDS_PER_DATAGRAM):
            report = messages.ProcessesBlocked(peer_ids[start : start + _PEER_IDS_PER_DATAGRAM])
            if self._leader:
                self._network.send_unreliable(self._leader, report)

    def _locate_checkpoint(self) -> None:
        self._downloads[0].attempt_count += 1
        self._downloads[0].failure_time = None
        self._request_number += 1
        self._send_persistent(
            messages.LocateCheckpoint(self._request_number, self._downloads[0].step)
        )

    def _download_parts(self, manifest: Manifest) -> None:
        download = self._downloads[0]
        if not download.queued_parts and not download.active_parts:
            self._write_manifest(download.store, manifest)
        while download.queued_parts and len(download.active_parts) < _CONCURRENT_PART_COUNT:
            self._download_part(download, manifest, download.queued_parts.pop())

    def _download_part(
        self, download: _CheckpointDownload, manifest: Manifest, location: PartLocation
    ) -> None:
        def finish_part(error: str | None) -> None:
            del download.active_parts[location.part]
            if error:
                self._fail_attempt(error)
            else:
                self._download_parts(manifest)

        part = Download(location, StoreSink(download.store, location), finish_part)
        download.active_parts[location.part] = part
        self._exchange.start_download(part)

    def _write_manifest(self, store: CheckpointStore, manifest: Manifest) -> None:
        def handle_result(future: Future[None], now: float) -> None:
            try:
                future.result()
            except STORAGE_ERRORS as error:
                self._finish_download(None, f"cannot write the manifest: {error}")
            else:
                self._finish_download(manifest, None)

        self._context.executor.submit(
            lambda: store.write_manifest(manifest, store.granted_generation), handle_result
        )

    def _fail_attempt(self, error: str) -> None:
        """Retry with new locations: a server may have failed, or pruned the checkpoint."""
        download = self._downloads[0]
        for part in download.active_parts.values():
            self._exchange.cancel_download(part)
        download.active_parts, download.queued_parts = {}, []
        download.failure_time = self._clock.now
        if download.attempt_count == _MAX_ATTEMPT_COUNT:
            self._finish_download(None, error)

    def _finish_download(self, manifest: Manifest | None, error: str | None) -> None:
        download = self._downloads.popleft()
        if self._downloads:
            self._locate_checkpoint()
        download.on_done(manifest, error)
