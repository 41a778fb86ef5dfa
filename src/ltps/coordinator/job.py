"""The life cycle of a job during one term of leadership."""

import math

import msgspec

from ltps.config.schema import DataScope
from ltps.control import messages
from ltps.control.best_messages import BestMessage, SnapshotAccepted
from ltps.control.exit_messages import WorkerExited
from ltps.control.move_messages import MoveProgressed
from ltps.control.peer_list import PeerList
from ltps.control.placement_messages import (
    DepartureRequested,
    DrainRequested,
    HandoverReport,
    RoutingStarted,
    StepsHeld,
)
from ltps.control.reader_messages import ReaderStatus
from ltps.control.rewind_messages import GradientsOffered, ShardsOffered
from ltps.control.script_messages import MetricsOffered, ScriptRequest
from ltps.control.sequential_messages import GenerationEntered, SequentialStepsRequired
from ltps.control.transfer_progress import TransferProgressed
from ltps.control.warm_start_messages import WarmStartInspected
from ltps.coordinator.best_checkpoint import BestCheckpointSelector
from ltps.coordinator.checkpoint_locator import CheckpointLocator
from ltps.coordinator.checkpoints import CheckpointScheduler
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.drains import DrainTracker
from ltps.coordinator.errors import (
    InitialValuesPendingError,
    JobError,
    MetadataPendingError,
    RecoveryBlockedError,
)
from ltps.coordinator.generation import RunningGeneration
from ltps.coordinator.hung_disks import handle_hung_disks, select_voters
from ltps.coordinator.leadership import Leadership
from ltps.coordinator.member import Member
from ltps.coordinator.placement_changes import PlacementController
from ltps.coordinator.recovery import RecoveryAttempt
from ltps.coordinator.rewind import RewindRequest
from ltps.coordinator.run_admission import RunAdmission
from ltps.coordinator.script_requests import ScriptRequests
from ltps.coordinator.shutdown import Shutdown
from ltps.coordinator.slow_servers import SlowServerDetector
from ltps.coordinator.unread_partitions import UnreadPartitionMonitor
from ltps.coordinator.warm_start import WarmStartCheck
from ltps.coordinator.worker_moves import WorkerMover
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.exchange.rewind_limits import find_rewind_obstacle
from ltps.link.interfaces import Message, PeerId
from ltps.logs.control_events import JobStarted, RecoveryBlocked, StoreFailed
from ltps.tensors.model import describe_model_difference

_STOP_TIMEOUT_COUNT = 10
"""A stop request waits this long for the next step or copy before it abandons its checkpoint."""
_LATE_BATCH_TIMEOUT_COUNT = 5
"""The same, if the current step lacks a late batch. A failed script trains no further step."""
_MAX_PROGRESSING_ATTEMPT_COUNT = 5
"""After this many failed recoveries, a partial restore no longer counts as progress."""
_SCOPES: list[DataScope] = ["global", "site", "worker"]


class JobController:
    def __init__(self, cluster: Cluster, leadership: Leadership) -> None:
        self.term = leadership.term or 0
        self.cluster = cluster
        self.job_outcome: Outcome | None = None
        self.may_exit = False
        self.step: int | None = None
        self._leadership = leadership
        self._clock = cluster.clock
        self._membership = self.cluster.membership
        self._catalog = self.cluster.catalog
        host_run = cluster.run.request.host_run
        self._admission = RunAdmission(cluster, host_run) if host_run else None
        self._warm_start_check = WarmStartCheck(cluster)
        cluster.run.check_warm_start = self._warm_start_check.require_warm_start
        self._best = BestCheckpointSelector(cluster)
        self._scripts = ScriptRequests(cluster, self._best)
        self._locator = CheckpointLocator(cluster, self._best)
        self._shutdown = Shutdown(self.cluster)
        self._attempt: RecoveryAttempt | None = None
        self._generation: RunningGeneration | None = None
        self._checkpoints: CheckpointScheduler | None = None
        self._placement: PlacementController | None = None
        self._moves = WorkerMover(cluster)
        self._drains = DrainTracker(cluster, self._moves)
        self._slow_servers = SlowServerDetector(cluster)
        self._first_partition = UnreadPartitionMonitor(cluster)
        """Has another host start worker 0 while a recovery waits for its initial values."""
        self._previous_workers: PeerList = {}
        self._recovery_reason: str | None = None
        self._rewind_request: RewindRequest | None = None
        self._blocker: Outcome | None = None
        self._logged_blocker: Outcome | None = None
        self._retry_time = -math.inf
        self._failed_attempt_count = 0
        self._checkpoint_time: float | None = None
        self._has_interrupted_checkpoint = False
        self._progress_time = self._activity_time = cluster.clock.now
        self._transfer_time = -math.inf
        """When a server last reported progress in writing, copying or restoring a part."""
        self._stop: tuple[Outcome, int] | None = None
        """A requested outcome, and the lowest step that must be saved before it."""
        self._abort: tuple[Outcome, float] | None = None
        """An outcome that waits only for the best checkpoint, and since when it does."""
        self._requested_step = 0
        self._eviction_step: int | None = None
        """The step in which an eviction last restarted the stall timeout."""
        self._restart_event_count = 0
        """The highest `count_restart_events` since the last step. Each rise is progress."""
        self._has_logged_start = False

    @property
    def saved_step(self) -> int | None:
        """Workers release their initial values once it is set, so a restart must precede that."""
        saved = None if self._catalog.is_restart_pending else self._catalog.saved
        return saved.checkpoint_id.step if saved else None

    @property
    def is_stopping(self) -> bool:
        return bool(self._stop or self._abort or self.job_outcome)

    def request_stop(self, outcome: Outcome, should_save: bool) -> None:
        if not should_save and self._best.is_saving:
            self._abort = self._abort or (outcome, self._clock.now)
        elif not should_save:
            self._end_job(self._abort[0] if self._abort else outcome)
        elif self._stop is None:
            self._stop = (outcome, -1)
            self._activity_time = self._clock.now

    def handle_message(self, source: PeerId, message: Message) -> None:
        if isinstance(message, messages.Register) and message.term == self.term:
            if self._admission:
                self._admission.add_registration(source, message)
                self._admit_processes(self._admission)
            else:
                self._register_process(source, message)
        elif member := self._membership.members.get(source):
            self._handle_member_message(member, message)

    def _admit_processes(self, admission: RunAdmission) -> None:
        while item := admission.take_registration(has_job_ended=self.job_outcome is not None):
            self._register_process(*item)
        if admission.refusal:
            self._end_job(admission.refusal)

    def _register_process(self, source: PeerId, registration: messages.Register) -> None:
        outcome = registration.job_outcome
        if not (outcome or self.job_outcome):
            self._log_start()
        if self._membership.handle_registration(source, registration) and outcome:
            is_only_coordinator = not self.cluster.config.metadata.etcd_endpoints
            if is_only_coordinator and self.saved_step is not None:
                self._end_job(outcome)  # Or the log of this launch has no outcome.
            self.job_outcome = self.job_outcome or outcome

    def update_job(self) -> None:
        if self._admission:
            self._admit_processes(self._admission)
        self._membership.update_members(should_log=self.job_outcome is None)
        if self.job_outcome is None:
            try:
                self._advance_job()
            except JobError as error:
                self.request_stop(error.outcome, error.should_save)
            self._check_end()
        if self._admission:
            self._admission.announce_run()
        self._serve_scripts()
        self._locator.serve_requests(has_job_ended=self.job_outcome is not None)
        if self.job_outcome:
            self.may_exit = self._shutdown.announce_outcome(self.job_outcome)
        metadata = self._leadership.metadata
        indexes = self._membership.indexes.get_persistent_records()
        if metadata.indexes != indexes:
            self._leadership.metadata = msgspec.structs.replace(metadata, indexes=indexes)

    def _serve_scripts(self) -> None:
        """The second pass answers the workers whose metrics need no new checkpoint."""
        for _ in range(2):
            self._best.update_selection(None if self.job_outcome else self._checkpoints)
            if not self._scripts.has_requests():
                return
            self._scripts.serve_requests(
                *self._list_script_workers(), self._shutdown.acknowledgments
            )

    def _handle_member_message(self, member: Member, message: Message) -> None:
        match message:
            case messages.ModelDeclared():
                self._accept_declaration(member, message)
            case messages.ChildExited() if self.job_outcome is None:
                self._membership.handle_child_exit(message)
            case WorkerExited():
                self._membership.exited_workers.add(message.peer_id)
            case messages.StoresUpdated():
                member.store_activity_time = self._clock.now
                self._catalog.handle_reply(member, message)
            case messages.PartLoaded() if message.generation == self._catalog.generation:
                if self._failed_attempt_count < _MAX_PROGRESSING_ATTEMPT_COUNT:
                    self._progress_time = self._clock.now
            case WarmStartInspected(generation=0):
                self._warm_start_check.selection.handle_offer(member, message)
            case WarmStartInspected() if self._attempt:
                self._attempt.warm_start.handle_offer(member, message)
            case messages.RestoreEnded() if self._attempt:
                self._attempt.handle_restore_result(member, message)
            case ShardsOffered() | GradientsOffered() if self._attempt:
                self._attempt.rewind.handle_offer(member, message)
            case messages.AssignmentApplied() if self._generation:
                self._generation.handle_acknowledgment(member, message)
            case messages.DeliveriesReported():
                self.cluster.partial_batches.handle_report(message)
            case ReaderStatus() if self._generation:
                self._generation.readers.handle_status(member, message)
            case GenerationEntered():
                member.entered_generation = message.generation
            case SequentialStepsRequired():
                self.cluster.sequential_steps.handle_requirement(member, message)
            case HandoverReport() | StepsHeld() if self._placement:
                self._placement.handle_report(member, message)
            case RoutingStarted():
                member.started_routing = message
            case MetricsOffered() if not self._membership.is_index_holder(member):
                self._moves.answer_call(member, message)
            case MoveProgressed():
                self._moves.handle_report(member, message)
            case DrainRequested():
                self._drains.handle_request(member, message)
            case DepartureRequested():
                self._drains.forward_departure(member)
            case messages.WorkerFinished():
                member.finish = message
            case messages.CheckpointRequested():
                self._requested_step = max(self._requested_step, message.min_step)
            case messages.CheckpointMissed() if self._checkpoints:
                self._checkpoints.handle_miss(message)
            case messages.PartCreated() if self._checkpoints:
                member.add_replica(message.checkpoint_id, message.part, message.store_id)
                self._checkpoints.handle_part(member, message)
            case messages.CopyEnded() if self._checkpoints:
                if message.error is None:
                    member.add_replica(message.checkpoint_id, message.part, message.store_id)
                self._checkpoints.handle_copy_result(member, message)
            case messages.ReplicaCorrupt():
                self._mark_corrupt(message)
            case messages.LocateCheckpoint():
                self._locator.requests[member] = message
            case TransferProgressed():
                self._transfer_time = member.store_activity_time = self._clock.now
            case messages.StopRequested():
                self.request_stop(message.outcome, message.should_save)
            case messages.ScriptsEnded():
                self._shutdown.script_reports[member] = message
            case messages.EndAcknowledged():
                self._shutdown.acknowledgments[member] = message
            case messages.RestartExpected():
                self.cluster.run.restarting_hosts.add(member.slot.host_id)
            case _ if isinstance(message, BestMessage):
                self._best.handle_message(member, message)
                if self._checkpoints and isinstance(message, SnapshotAccepted):
                    self._checkpoints.handle_acceptance(member, message)
            case _ if isinstance(message, ScriptRequest):
                self._scripts.handle_message(member, message)

    def _list_script_workers(self) -> tuple[list[Member], bool]:
        """Also return whether that list is complete, which it is not yet for a new leader."""
        if self.job_outcome:
            if self.job_outcome.exit_code != ExitCode.FINISHED:
                return [], False  # The scripts end wherever they are, so a mean could be partial.
            workers, ended = self._membership.get_members("worker"), self._shutdown.acknowledgments
            has_all = len(workers) == self.cluster.config.cluster.worker_count
            running = [member for member in workers if member not in ended]
            return running, has_all or not self._membership.is_incomplete()
        if (generation := self._generation) is None:
            return [], False
        workers = generation.get_worker_members()
        return workers, 0 < len(workers) == len(generation.workers)

    def _accept_declaration(self, member: Member, declaration: messages.ModelDeclared) -> None:
        member.declaration = declaration
        model = self.cluster.model = self.cluster.model or declaration.model
        if difference := describe_model_difference(model, declaration.model):
            reason = (
                f"the model of {member.peer.name} differs from the other workers': {difference}"
            )
            if not self._membership.is_index_holder(member):
                self._membership.evict_process(member.peer.peer_id, reason)
                return
            self._end_job(Outcome(ExitCode.INVALID_INPUT, reason))
        scopes = [self._membership.data_scope, declaration.data_scope]
        self._membership.data_scope = max(scopes, key=_SCOPES.index)
        self.cluster.declaration_time = self._clock.now
        if not self._membership.has_job_started:
            self._progress_time = self._clock.now

    def _mark_corrupt(self, report: messages.ReplicaCorrupt) -> None:
        reason = f"{report.part} of {report.checkpoint_id} is unreadable: {report.error}"
        for member in self._membership.members.values():
            if any(store.store_id == report.store_id for store in member.stores):
                self.cluster.events.emit(StoreFailed(report.store_id, reason, member.peer.name))
                member.corrupt_replicas.add((report.checkpoint_id, report.part, report.store_id))

    def _advance_job(self) -> None:
        self.cluster.update_state()
        self._scripts.finish_request = (
            self._scripts.finish_request or self.cluster.run.repeated_request
        )
        self.cluster.run.follow_job(self._scripts.finish_request, self.step)
        if self._generation is None and self._attempt is None:
            self._adopt_generation()
        is_changing = bool(self._placement and self._placement.is_changing)
        self._moves.update_moves(self._generation, self.is_stopping, is_changing)
        failure = self._generation.find_failure() if self._generation else None
        is_process_lost = bool(failure)
        if self._generation and not (failure or self._stop):
            is_process_lost = bool(failure := self._generation.find_worker_failure())
            if self._checkpoints and self._checkpoints.has_saved_final_step():
                failure = failure or self._generation.find_returned_scripts()
                if self._generation.list_missing_scripts():
                    self.cluster.connectivity.needs_all_workers = True
        if self._generation and not failure:
            hang = handle_hung_disks(self.cluster, self._generation)
            failure = None if self._stop else hang
        failure = failure or (self._checkpoints.find_failure() if self._checkpoints else None)
        if self._generation and (call_failure := self.cluster.retained_calls.failure):
            failure, is_process_lost = call_failure, False
        if self._generation and failure:
            self._rewind_request = self._request_rewind(self._generation, is_process_lost)
        if self._generation is None or failure:
            self._replace_generation(failure)
        elif not self._catalog.has_majority(self.cluster.servers):
            self._handle_blocker(Outcome(ExitCode.STALLED, self._generation.describe_stall()))
        else:
            self._blocker = self._logged_blocker = None
        generation, checkpoints, placement = self._generation, self._checkpoints, self._placement
        if not (generation and checkpoints and placement):
            return
        # The checkpoint of a stop request first needs the handovers from a hung disk.
        has_hung_shard = any(m.has_hung_store and m.exclusion for m in generation.shard_servers)
        is_ending = bool(self._stop and not has_hung_shard)
        is_ending |= generation.get_final_step() is not None
        if self._stop:
            self._drains.cancel_drains()
        if not failure:
            placement.update_placement(is_ending)
        self._run_generation(generation, checkpoints)
        if not (failure or is_ending) and generation.is_assignment_applied():
            if not self._moves.holds_steps:
                placement.start_change(self._slow_servers.speed_selector.speeds)
            self._slow_servers.exclude_slow_servers(
                generation.placement, self.step or 0, checkpoints.is_copying()
            )
            self._drains.advance_drains(generation, checkpoints)

    def _adopt_generation(self) -> None:
        for member in self.cluster.servers:
            status = member.registration.server_status
            if (
                status
                and status.placement
                and status.placement.generation == self._catalog.generation
            ):
                # The age of the newest checkpoint is unknown, so the next one is due at once.
                self._checkpoint_time = -math.inf
                self._set_generation(RunningGeneration(self.cluster, status.placement))
                return

    def _set_generation(self, generation: RunningGeneration) -> None:
        for peer_id in self._previous_workers:
            if peer_id not in generation.workers:
                self._membership.evict_process(
                    peer_id, f"not ready for generation {generation.number}"
                )
        last_start = self._clock.now if self._checkpoint_time is None else self._checkpoint_time
        self.cluster.retained_calls.begin_generation(generation.placement, self._attempt is None)
        self._generation, self._attempt = generation, None
        self._checkpoints = CheckpointScheduler(self.cluster, generation, last_start)
        self._placement = PlacementController(self.cluster, generation, self.term)
        self._first_partition = UnreadPartitionMonitor(self.cluster)
        self._failed_attempt_count, self._rewind_request = 0, None

    def _run_generation(
        self, generation: RunningGeneration, checkpoints: CheckpointScheduler
    ) -> None:
        eviction_count = len(generation.evicted_workers)
        try:
            generation.update_members()
        except JobError as error:
            self.request_stop(error.outcome, error.should_save)
        if len(generation.evicted_workers) > eviction_count and self._eviction_step != self.step:
            self._eviction_step, self._progress_time = self.step, self._clock.now
        if (count := generation.count_restart_events()) > self._restart_event_count:
            self._restart_event_count, self._progress_time = count, self._clock.now
        if generation.has_step_reports():
            step = generation.get_step_range()[0]
            if self.step is None or step > self.step:
                self._restart_event_count, self._progress_time = 0, self._clock.now
            self.step = step
        if self._catalog.generation != generation.number:
            return
        if self._catalog.run.is_tentative and (self._stop or generation.get_final_step() == 0):
            return  # A part of step 0 would erase the run that `--restart` is to replace.
        inefficiency = generation.find_inefficiency()
        self._catalog.update_voters(self.cluster.servers, select_voters(self.cluster))
        is_saved = checkpoints.advance_checkpoint(
            bool(inefficiency), bool(self._stop), self._requested_step
        )
        # Directly after a checkpoint, a new generation repeats the fewest steps.
        if is_saved and inefficiency and not self._stop and generation.get_final_step() is None:
            self._rewind_request = None
            self._replace_generation(inefficiency)

    def _request_rewind(
        self, generation: RunningGeneration, is_process_lost: bool
    ) -> RewindRequest:
        model = self.cluster.model
        if model and (obstacle := find_rewind_obstacle(self.cluster.config, model)):
            return RewindRequest(obstacle)
        if not is_process_lost or (self._checkpoints and self._checkpoints.has_saved_final_step()):
            return RewindRequest("only a checkpoint repairs this failure")
        if self._membership.restarting_indexes:
            return RewindRequest("a script has restarted to restore its state")
        if self._best.is_saving:
            return RewindRequest("the validation of an unsaved best checkpoint must be repeated")
        return RewindRequest(
            None,
            generation.list_recent_indexes(),
            self.cluster.rollbacks.get_min_rewind_step(),
            generation.get_max_whole_version(),
            generation.placement.servers,
        )

    def _replace_generation(self, failure: str | None) -> None:
        """Replace the running generation, which continues until its successor can be granted."""
        default_reason = "coordinator restart" if self._membership.has_job_started else "start"
        self._recovery_reason = failure or self._recovery_reason
        try:
            if self._attempt:
                if generation := self._attempt.advance_recovery():
                    self._record_rollback(generation)
                    self._set_generation(generation)
            elif self._clock.now >= self._retry_time:
                self._moves.interrupt_moves()
                self._attempt = RecoveryAttempt(
                    self.cluster, self._recovery_reason or default_reason, self._rewind_request
                )
                if not (self._membership.has_job_started or self._failed_attempt_count):
                    self._progress_time = self._clock.now  # The wait for the stores has ended.
                if self._generation and self._checkpoints:
                    self._generation.readers.log_unended_wait()
                    self._previous_workers = self._generation.workers
                    self._has_interrupted_checkpoint = self._checkpoints.is_pending
                    self._checkpoint_time = self._checkpoints.last_start
                self._generation = self._checkpoints = self._placement = None
        except RecoveryBlockedError as error:
            if self._leadership.error or not isinstance(error, MetadataPendingError):
                self._handle_blocker(error.outcome)
            if isinstance(error, InitialValuesPendingError):
                self.cluster.connectivity.require_first_worker()
                indexes = {member.peer.index for member in self._membership.get_members("worker")}
                self._first_partition.check_partitions(list({0} - indexes), is_blocked=True)

    def _record_rollback(self, generation: RunningGeneration) -> None:
        base = self._catalog.record.base if self._catalog.record else None
        base_generation = max(base.generation if base else 0, self._catalog.run.first_generation)
        unsaved_count = generation.number - 1 - base_generation
        if generation.placement.rewind:
            self.cluster.rollbacks.record_rewind(generation.placement.first_step)
            if self._has_interrupted_checkpoint:
                self._checkpoint_time = -math.inf
        elif indexes := self._membership.restarting_indexes:
            indexes -= {member.peer.index for member in self._membership.get_members("worker")}
        elif self._recovery_reason or unsaved_count > 1:
            self.cluster.rollbacks.record_rollback(generation.placement.first_step, unsaved_count)

    def _handle_blocker(self, blocker: Outcome) -> None:
        self._blocker = blocker
        is_notable = self._attempt or self._clock.has_elapsed(self._progress_time, 3)
        if is_notable and self._has_logged_start and blocker != self._logged_blocker:
            self._logged_blocker = blocker
            self.cluster.events.emit(RecoveryBlocked(blocker.reason))
        if self._attempt:
            backoff_tick_count = 2 ** min(self._failed_attempt_count, 4) - 1
            self._retry_time = self._clock.now + backoff_tick_count * self._clock.tick_interval_s
            self._failed_attempt_count += 1
            self._attempt = None

    def _check_end(self) -> None:
        saved_step = -1 if self.saved_step is None else self.saved_step
        if self._abort:
            if not self._best.is_saving or self._clock.has_elapsed(self._abort[1], 2):
                self._end_job(self._abort[0])
        elif self._checkpoints and self._checkpoints.get_final_step() == 0:
            # A checkpoint would tell a retry that the data has ended.
            self._end_job(
                self._stop[0] if self._stop else self.cluster.run.create_finished_outcome(0)
            )
        elif self._checkpoints and self._checkpoints.has_saved_final_step():
            self._check_finish(saved_step)
        elif self._stop:
            self._check_stop(*self._stop, saved_step)
        else:
            self._check_stall()

    def _check_finish(self, saved_step: int) -> None:
        """The final checkpoint is saved, but a success needs the end of every worker's script."""
        outcome = self.cluster.run.create_finished_outcome(saved_step)
        lacks_scripts = self._generation and self._generation.list_missing_scripts()
        is_incomplete = lacks_scripts and outcome.exit_code == ExitCode.FINISHED
        if self._stop and (is_incomplete or self._stop[0].exit_code == ExitCode.FAILED):
            self._end_job(self._stop[0])
        elif is_incomplete:
            self._check_stall()
        else:
            self._end_job(outcome)

    def _check_stall(self) -> None:
        timeout_s = self.cluster.config.cluster.stall_timeout_s
        prefix = f"no progress for cluster.stall_timeout_s={timeout_s:g}"
        progress_time = max(self._progress_time, self._scripts.activity_time, self._transfer_time)

        def add_losses(reason: str) -> str:
            losses = self._membership.describe_repeated_loss(self._clock.now - 2 * timeout_s)
            return "; ".join(filter(None, [f"{prefix}: {reason}", losses]))

        if rollbacks := self.cluster.rollbacks.describe_stall():
            reason = add_losses(f"{rollbacks}; the last cause was: {self._recovery_reason}")
            self._end_job(Outcome(ExitCode.STALLED, reason))
        elif self._clock.now - progress_time > timeout_s:
            cause, checkpoints = self._diagnose_stall(), self._checkpoints
            can_save = checkpoints and not self._blocker and checkpoints.get_final_step() is None
            self.request_stop(Outcome(cause.exit_code, add_losses(cause.reason)), bool(can_save))

    def _check_stop(self, outcome: Outcome, step: int, saved_step: int) -> None:
        generation, request_time = self._generation, self._activity_time
        if self._checkpoints and self._checkpoints.last_start > request_time:
            step = saved_step
        elif (
            step < 0
            and generation
            and self.step is not None
            and (
                generation.has_reports_after(request_time) or self._clock.has_elapsed(request_time)
            )
        ):
            step = self.step
            self._stop = (outcome, step)
        # A new leader must first learn whether a generation is running.
        may_adopt = self._membership.has_job_started and not self._attempt and self.step is None
        if 0 <= step <= max(saved_step, 0) or (generation is None and not may_adopt):
            self._end_job(outcome)
            return
        is_copying = self._checkpoints is not None and self._checkpoints.is_copying()
        last_activity = max(self._progress_time, self._activity_time, self._transfer_time)
        timeout_count = _STOP_TIMEOUT_COUNT
        if is_incomplete := self._checkpoints and self._checkpoints.is_at_incomplete_step():
            timeout_count = 1 if outcome.exit_code == ExitCode.FAILED else _LATE_BATCH_TIMEOUT_COUNT
        is_idle = not is_copying and self._clock.has_elapsed(last_activity, timeout_count)
        lacks_workers = self._generation and self._generation.lacks_required_workers()
        wait_s = self._clock.now - max(self._activity_time, self._transfer_time)
        is_expired = wait_s > self.cluster.config.cluster.stall_timeout_s
        if is_idle or is_expired or (lacks_workers and not is_copying):
            cause = self._diagnose_stall().reason
            if is_copying and self._checkpoints:
                cause = self._checkpoints.describe_wait()
            elif is_incomplete:
                cause = f"step {self.step} lacks late gradients, and {cause}"
            reason = f"{outcome.reason}; no further checkpoint was saved: {cause}"
            self._end_job(msgspec.structs.replace(outcome, reason=reason))

    def _diagnose_stall(self) -> Outcome:
        if self._attempt:
            reason = self._attempt.describe_wait()
        elif self._blocker:
            return self._blocker
        elif (
            self._checkpoints
            and self._checkpoints.get_final_step() is not None
            and not self._checkpoints.has_saved_final_step()
        ):
            reason = f"the final checkpoint is not saved: {self._checkpoints.describe_wait()}"
        else:
            reason = (
                self._generation.describe_stall() if self._generation else "no server is running"
            )
        return Outcome(ExitCode.STALLED, reason)

    def _log_start(self) -> None:
        """A standby that takes the lease after the job has ended logs nothing."""
        if not self._has_logged_start:
            self._has_logged_start = True
            self.cluster.events.emit(JobStarted(self.cluster.config.model_dump(mode="json")))

    def _end_job(self, outcome: Outcome) -> None:
        if self.job_outcome is None:
            self.job_outcome = outcome = self.cluster.run.resolve_outcome(outcome)
            self._log_start()
            self.cluster.events.emit(self.cluster.run.create_end_event(outcome))
