"""The Node of a server process: it connects the control plane to one data plane at a time."""

import gc
import math
from collections.abc import Callable, Sequence

import numpy as np

from ltps.checkpoint.store import CheckpointStore, StoreReader
from ltps.control import messages, placement_messages
from ltps.control.exit_messages import WorkerExited
from ltps.control.optimizer_messages import OptimizerSnapshotProvided, OptimizerSnapshotRequested
from ltps.control.rewind_messages import RewindQueried, StepRecorded
from ltps.control.script_messages import (
    FinalBuffersProvided,
    FinalBuffersRequested,
    RenormalizationEnded,
    RenormalizationRequested,
)
from ltps.control.sequential_messages import SequentialStepsRequired
from ltps.control.session import SessionNode
from ltps.control.standby_messages import StandbyData, StandbyDataAcknowledged
from ltps.control.transfer_progress import ProgressSampler, TransferProgressed
from ltps.exchange.assignment import Assignment, Delivery, ExitCode, Outcome
from ltps.exchange.server import ServerExchange
from ltps.link.flows import ChunkCounts, Payload
from ltps.link.interfaces import (
    DataPlaneMessage,
    Message,
    NodeContext,
    Peer,
    PeerId,
    Priority,
)
from ltps.logs.control_events import ShardRewound
from ltps.server import standby
from ltps.server.checkpointing import PartCreator, WorkerStateTable
from ltps.server.handover import HandoverService
from ltps.server.optimizer_snapshots import OptimizerSnapshotService
from ltps.server.restore import ShardRestore
from ltps.server.rewind import RewindError, RewindSource
from ltps.server.shard_copy import ShardHost
from ltps.server.store_service import StoreService
from ltps.tensors.layout import Layout
from ltps.tensors.memory_limit import has_free_memory

_DOWNLOAD_TIMEOUT_COUNT = 5
_REPORT_TIMEOUT_COUNT = 0.1
"""A registration waits this long for a busy disk. A new leader waits for one failure timeout."""
_GARBAGE_COLLECTION_THRESHOLD_BYTES = 64 << 20

_GenerationMessage = DataPlaneMessage | StepRecorded | messages.WorkerStatesRequest
"""These can precede the assignment of their generation."""
_StatusSender = Callable[[list[messages.StoreReport]], None]


class ServerNode(SessionNode):
    def __init__(
        self,
        context: NodeContext,
        store: CheckpointStore,
        extra_stores: Sequence[CheckpointStore] = (),
        collected: StoreReader | None = None,
        has_witnesses: bool = False,
    ) -> None:
        """`extra_stores` are restore sources, and hold second replicas if no other server runs."""
        super().__init__(context, "server")
        self.data_plane: ServerExchange | None = None
        self._stores = StoreService(
            context, [store, *extra_stores], self._send_to_leader, collected, has_witnesses
        )
        self._transfers = ProgressSampler(self._clock)
        self._handovers: HandoverService | None = None
        self._exclusion: messages.Exclusion | None = None
        self._work_time = 0.0
        """When the data plane was last seen with work."""
        self._restore: ShardRestore | None = None
        self._part_creator: PartCreator | None = None
        self._snapshot_service: OptimizerSnapshotService | None = None
        self._fencing_generation = 0
        """The newest generation that any coordinator has named. Older ones never run again."""
        self._early_messages: list[tuple[PeerId, _GenerationMessage]] = []
        self._source = RewindSource()
        self._layout: Layout | None = None
        self._memory_check_time = 0.0
        self._standby_sender = standby.StandbySender(context, self._clock)
        self._standbys = standby.StandbyReceiver(context, self._clock)
        self._deliveries: dict[PeerId, Delivery] = {}
        self._pending_registration: tuple[float, _StatusSender] | None = None
        """Since when it waits for the stores' reports, and what sends it."""

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if not isinstance(message, _GenerationMessage):
            super().handle_message(source, message, now)
            if isinstance(message, messages.AssignmentChanged):
                early_messages, self._early_messages = self._early_messages, []
                for early_source, early_message in early_messages:
                    self.handle_message(early_source, early_message, now)
        elif self.data_plane and message.generation == self._generation:
            if isinstance(message, DataPlaneMessage):
                self.data_plane.handle_message(source, message, now)
            elif worker := self._assignments.workers.get(source):
                self._handle_worker_message(self.data_plane, worker, message)
        elif message.generation >= max(self._generation + 1, self._fencing_generation):
            self._early_messages.append((source, message))

    def handle_payload(
        self, source: PeerId, tag: int, payload: Payload, counts: ChunkCounts, now: float
    ) -> None:
        if self.data_plane:
            self.data_plane.handle_payload(source, tag, payload, counts, now)

    def poll(self, now: float) -> float:
        session_timer, data_timer = super().poll(now), math.inf
        if self.data_plane and self._part_creator:
            data_timer = self.data_plane.poll(now)
            if self._handovers and self._handovers.advance_change():
                data_timer = now
                self._update_standbys()
            self._standby_sender.send_pieces(self._generation)
            self._report_deliveries(self.data_plane)
            self._part_creator.create_workers_part(self._assignments.workers.values())
            if service := self._snapshot_service:
                service.send_replies(self._assignments.workers, 0 in self.data_plane.states)
            if self.data_plane.failure and messages.StopRequested not in self._persistent_messages:
                self.request_stop(ExitCode.FAILED, self.data_plane.failure, save=False)
            for state in self._source.states.values():
                if state.failure and messages.StopRequested not in self._persistent_messages:
                    self.request_stop(ExitCode.FAILED, state.failure)
        return min(session_timer, data_timer)

    def _get_steps(self) -> tuple[int, int] | None:
        if self.data_plane is None:
            return None
        steps = self.data_plane.get_steps().values()
        return (min(steps), max(steps)) if steps else None

    def _get_step_duration(self) -> float:
        return self.data_plane.get_step_duration() if self.data_plane else 0

    def _is_idle(self) -> bool:
        if self.data_plane is None or not self.data_plane.is_idle:
            self._work_time = self._clock.now
            return False
        # Messages to a coordinator that has failed are never delivered.
        return (
            self._clock.has_elapsed(self._work_time) or not self._network.has_undelivered_messages()
        )

    def _is_disk_busy(self) -> bool:
        return self._stores.is_busy

    def _select_probed_servers(self) -> list[Peer]:
        if self.data_plane:
            routings = self.data_plane.assignment.routings
            return [peer for routing in routings for peer in routing.shard_servers]
        return super()._select_probed_servers()

    def _update_standbys(self) -> None:
        placement = self._assignments.placement
        if self.data_plane and self._layout and placement:
            self._standby_sender.update_streams(placement, self._source.states)
            self._standbys.follow_placement(placement, self._layout)

    def _limit_rewind_memory(self) -> None:
        logs = [state.undo_log for state in self._source.states.values()]
        size = sum(log.size for log in logs) + self._standbys.get_size()
        if size > standby.NEGLIGIBLE_BYTES and not has_free_memory(
            standby.MIN_FREE_MEMORY_FRACTION
        ):
            self._standbys.drop_copies()
            for log in logs:
                log.clear()

    def _handle_tick(self) -> None:
        if self.data_plane and self._clock.has_elapsed(self._memory_check_time, 0.5):
            self._memory_check_time = self._clock.now
            self._limit_rewind_memory()
            self._update_standbys()
        timeout_s = _DOWNLOAD_TIMEOUT_COUNT * self._clock.failure_timeout_s
        self._stores.exchange.expire_downloads(self._clock.tick_interval_s, timeout_s)
        stores = self._stores
        is_transferring = stores.is_busy or stores.exchange.is_downloading
        if self._transfers.is_report_due(stores.new_byte_count, is_transferring):
            self._send_to_leader(TransferProgressed())
        if self._pending_registration and stores.last_reports is not None:
            start_time, send_status = self._pending_registration
            if self._clock.has_elapsed(start_time, _REPORT_TIMEOUT_COUNT):
                send_status(stores.last_reports)  # The reply to the first update corrects them.

    def _set_outcome(self, outcome: Outcome) -> None:
        super()._set_outcome(outcome)
        if self.data_plane:
            self.data_plane.close("shutdown")
        self.data_plane = self._part_creator = self._handovers = None

    def _begin_registration(self) -> None:
        session_number = self._session_number

        def send_status(reports: list[messages.StoreReport]) -> None:
            status = messages.ServerStatus(
                stores=reports,
                placement=self._assignments.placement if self.data_plane else None,
                workers=list(self._assignments.workers.values()),
                initial_workers=self._assignments.initial_workers,
                fenced=list(self._fenced),
                exclusion=self._exclusion,
            )
            if session_number == self._session_number and self._pending_registration:
                self._pending_registration = None
                self._send_registration(status)

        self._pending_registration = self._clock.now, send_status
        self._stores.read_reports(send_status)

    def _handle_leader_message(self, message: Message) -> None:
        match message:
            case messages.UpdateStores():
                self._update_stores(message)
            case RewindQueried(generation):
                self._fence_generations_before(generation)
                self._send_to_leader(self._source.create_offer(generation, self._standbys))
            case messages.RestoreShards():
                self._start_restore(message)
            case messages.AssignmentChanged():
                self._change_assignment(message)
            case messages.UnreadCountChanged():
                self._change_unread_count(message)
            case messages.CheckpointAnnounced():
                if self._part_creator and message.checkpoint_id.generation == self._generation:
                    self._part_creator.handle_announcement(message)
                    self._standby_sender.checkpoint_step = message.checkpoint_id.step
            case SequentialStepsRequired():
                self._send_persistent(message)
            case messages.CopyPart():
                self._stores.copy_part(message)
            case (
                placement_messages.StartHandover()
                | placement_messages.HoldSteps()
                | placement_messages.CancelChange()
            ) if self._handovers:
                self._handovers.handle_leader_message(message, self._reply.term)
            case placement_messages.ExcludeServer():
                self._exclusion = message.exclusion
            case messages.EndJob(may_exit=True):
                self._send_persistent(messages.EndAcknowledged())
                self._set_outcome(message.outcome)
            case messages.EndJob(outcome=Outcome(exit_code=ExitCode.FINISHED)) if self.data_plane:
                self.data_plane.publish_final_values()

    def _handle_peer_message(self, source: PeerId, message: Message) -> None:
        if isinstance(
            message, placement_messages.HandoverData | placement_messages.HandoverDataAcknowledged
        ):
            if self._handovers:
                self._handovers.handle_peer_message(message)
        elif isinstance(message, StandbyData):
            self._standbys.handle_data(source, message)
        elif isinstance(message, StandbyDataAcknowledged):
            self._standby_sender.handle_acknowledgment(message)
        elif isinstance(message, WorkerExited):
            if self.data_plane and SequentialStepsRequired not in self._persistent_messages:
                self.data_plane.record_worker_exit(message.peer_id)
        elif isinstance(message, FinalBuffersRequested):
            if self._part_creator and (worker := self._assignments.workers.get(source)):
                self._network.add_peer(worker)
                buffers = self._part_creator.worker_states.encode_model_buffers(message.step)
                self._network.send_message(source, FinalBuffersProvided(buffers), Priority.BULK)
        elif isinstance(message, OptimizerSnapshotRequested | OptimizerSnapshotProvided):
            request = message.request if isinstance(message, OptimizerSnapshotProvided) else message
            if self._snapshot_service and request.generation == self._generation:
                self._snapshot_service.handle_message(source, message)
        elif isinstance(message, RenormalizationRequested):
            self._renormalize_rows(source, message)
        elif not isinstance(message, messages.WorkerStateSubmitted):
            self._stores.exchange.handle_message(source, message)
        elif self._part_creator and message.generation == self._generation:
            table = self._part_creator.worker_states
            table.add_state(message.index, message.state, message.is_final)

    def _handle_worker_message(
        self,
        plane: ServerExchange,
        worker: Peer,
        message: StepRecorded | messages.WorkerStatesRequest,
    ) -> None:
        if isinstance(message, StepRecorded):
            if message.index == worker.index:
                self._source.add_record(message)
            return
        rewind, index = plane.assignment.rewind, message.index
        if message.is_initial and rewind and rewind.record_servers.get(index) == self.identity:
            states = {index: self._source.initial_records[index]}
        elif self._part_creator and 0 in plane.states:
            table = self._part_creator.worker_states
            states = table.get_restored_states(message, plane.get_steps()[0])
        else:
            return
        self._network.add_peer(worker)
        reply = messages.WorkerStatesReply(self._generation, states)
        if self._snapshot_service and any(state.shared_state for state in states.values()):
            self._snapshot_service.queue_reply(worker, reply)
        else:
            self._network.send_message(worker.peer_id, reply)

    def _renormalize_rows(self, source: PeerId, request: RenormalizationRequested) -> None:
        plane, worker = self.data_plane, self._assignments.workers.get(source)
        if plane and worker and request.generation == self._generation:
            ids = np.frombuffer(request.ids, np.int64).copy()
            is_applied = plane.renormalize_rows(request.shard, request.segment, ids)
            self._network.add_peer(worker)
            self._network.send_message(source, RenormalizationEnded(request.request_id, is_applied))

    def _update_stores(self, update: messages.UpdateStores) -> None:
        session_number = self._session_number

        def send_reports(reports: list[messages.StoreReport]) -> None:
            if session_number == self._session_number:
                self._send_to_leader(messages.StoresUpdated(update.number, reports))

        self._fence_generations_before(update.record.generation)
        self._stores.update_stores(update, send_reports)

    def _fence_generations_before(self, generation: int) -> None:
        if generation <= self._fencing_generation:
            return
        self._fencing_generation = generation
        # After a partition, other nodes' messages of `generation` can precede the coordinator's.
        self._early_messages = [m for m in self._early_messages if m[1].generation >= generation]
        self._standbys.pause()
        if self._restore:
            self._restore.cancel()
        if self.data_plane:
            self.data_plane.close("rollback")
        self.data_plane = self._part_creator = self._handovers = self._restore = None
        self._snapshot_service = None

    def _free_source(self) -> None:
        state_bytes, self._source = self._source.get_size(), RewindSource()
        state_bytes += self._standbys.get_size()
        self._standbys.clear()
        self._standby_sender.clear()
        # Callbacks form reference cycles, which would keep the old shards beside the restored ones.
        if state_bytes > _GARBAGE_COLLECTION_THRESHOLD_BYTES:
            gc.collect()

    def _start_restore(self, request: messages.RestoreShards) -> None:
        self._fence_generations_before(request.generation)
        if request.generation < self._fencing_generation or self._restore or self.data_plane:
            error = f"generation {self._fencing_generation} is already in use"
            self._send_to_leader(messages.RestoreEnded(request.generation, error))
            return
        restore = ShardRestore(self._context, self._stores, request, self._send_to_leader)
        if request.source_generation is None:
            self._free_source()
        else:
            try:
                restore.states, restore.histories = self._source.restore_shards(
                    request, self._standbys
                )
            except RewindError as failure:
                self._send_to_leader(messages.RestoreEnded(request.generation, str(failure)))
                return
        self._restore = restore
        restore.load_next_part()

    def _change_assignment(self, change: messages.AssignmentChanged) -> None:
        previous_workers = self._assignments.workers
        assignment = self._assignments.apply_change(change)
        if self._restore and self._restore.request.generation == assignment.generation:
            self._fence_peers(change.workers.removed)
            self._start_data_plane(assignment, self._restore)
        elif self._handovers and assignment.generation == self._generation:
            self._handovers.apply_assignment(assignment, self._reply.term)
            self._fenced.extend(
                peer_id for peer_id in previous_workers if peer_id not in self._assignments.workers
            )
        else:
            return
        self._update_probed_servers()
        self._update_standbys()
        if plane := self.data_plane:
            plane.advance_to(change.min_version)
            self._acknowledge_change(plane, change.number)

    def _change_unread_count(self, change: messages.UnreadCountChanged) -> None:
        if (plane := self.data_plane) and change.generation == plane.assignment.generation:
            plane.update_assignment(self._assignments.apply_unread_count(change, plane.assignment))
            self._acknowledge_change(plane, change.number)

    def _report_deliveries(self, plane: ServerExchange) -> None:
        if deliveries := plane.take_deliveries():
            for worker_id, delivery in deliveries.items():
                self._deliveries[worker_id] = delivery.merge_hops(self._deliveries.get(worker_id))
            report = messages.DeliveriesReported(self._generation, dict(self._deliveries))
            self._send_persistent(report)

    def _acknowledge_change(self, plane: ServerExchange, number: int) -> None:
        self._report_deliveries(plane)
        generation = plane.assignment.generation
        version = max(map(plane.get_published_version, plane.states), default=0)
        self._send_to_leader(
            messages.AssignmentApplied(generation, number, version, plane.compute_fence_steps())
        )

    def _start_data_plane(self, assignment: Assignment, restore: ShardRestore) -> None:
        if self.identity is None:
            raise RuntimeError("an assignment arrived before the server's identity")
        restore.cancel()
        self._restore = None
        self._generation, self._deliveries = assignment.generation, {}
        self._layout, states = restore.layout, dict(sorted(restore.states.items()))
        source, self._source = self._source, RewindSource(assignment.generation, states)
        if source.generation == restore.request.source_generation:
            self._source.inherit_records(source, assignment.first_step)
        for state in states.values():
            state.undo_log.clear()
            if assignment.rewind:
                version = assignment.generation, state.shard, assignment.first_step
                self._context.events.emit(ShardRewound(*version, state.compute_dense_checksum()))
            for table in state.dynamic_tables.values():
                table.start_logging(self._context.events)
        self.data_plane = ServerExchange(
            self._context, self.identity, assignment, restore.layout, states, restore.histories
        )
        worker_count = self._context.config.cluster.worker_count
        worker_states = {
            index: state for index, state in restore.worker_states.items() if index < worker_count
        }
        self._part_creator = PartCreator(
            self.data_plane,
            self._stores,
            WorkerStateTable(worker_states or restore.worker_states),
            self._send_to_leader,
            self._send_persistent,
            bool(restore.layout.worker_rows),
        )
        self._snapshot_service = OptimizerSnapshotService(
            self._context, self._part_creator.worker_states, assignment
        )
        self._handovers = HandoverService(
            ShardHost(
                self._context,
                self._clock,
                restore.layout,
                self.data_plane,
                self._part_creator.worker_states,
                self._send_to_leader,
            ),
            self._send_persistent,
        )
