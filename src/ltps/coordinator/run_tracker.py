"""Decides whether a launch continues, discards or refuses the run that the stores hold.

The decision uses the replicated RunRecord, so it does not depend on any one host's directory.
journal/run-identity.md has the alternatives.
"""

import ast
import math
import os
from collections.abc import Callable
from typing import Any

import msgspec

from ltps.checkpoint.format import CheckpointId, compute_checksum
from ltps.checkpoint.records import BestRecord, GenerationRecord, RunEnding, RunRecord, StopRequest
from ltps.control.script_messages import FinishRequested
from ltps.coordinator.catalog import Catalog
from ltps.coordinator.errors import JobError, RecoveryBlockedError, format_names
from ltps.coordinator.member import Member
from ltps.coordinator.membership import Membership
from ltps.coordinator.run_request import (
    DATA_KEYS,
    EVALUATION_KEY,
    WARM_START_CONTENT_KEY,
    WARM_START_KEY,
    WARM_START_PATH_KEYS,
    RunRequest,
)
from ltps.exchange.assignment import EXPORTING_EXIT_CODES, ExitCode, Outcome
from ltps.logs.control_events import JobEnded

_NO_DATA = "no worker had a batch"
_SCRIPT_FAILURE_CODES = (ExitCode.FAILED, ExitCode.DIVERGED)


class RunTracker:
    def __init__(
        self, request: RunRequest, membership: Membership, catalog: Catalog, has_own_metadata: bool
    ) -> None:
        """`has_own_metadata` is set if the metadata store is part of the output directory."""
        self.restarting_hosts: set[str] = set()
        """Those whose launchers have `--restart`."""
        self.is_directory_elsewhere = False
        """Whether the stores' run still has another output directory on this host."""
        self.divergence: Outcome | None = None
        """The refusal of a launch whose stores have continued the run independently."""
        self.check_warm_start: Callable[[], None] = lambda: None
        """Raises until the warm start is known to be usable."""
        self.repeated_request: FinishRequested | None = None
        """An earlier launch's `stop_job`, after which the scripts have yet to run to their end."""
        self.request = request
        self._membership = membership
        self._catalog = catalog
        self._has_own_metadata = has_own_metadata
        self._is_known = request.logged_saved_step is not None or (
            has_own_metadata and catalog.saved is not None
        )
        """Whether the output directory has a trace of a saved checkpoint."""
        self.is_accepted = False
        self.has_begun_run = False
        """Whether this leader has accepted a launch that found no checkpoint."""
        self.earlier_best_step: int | None = None
        """Set if this launch has changed the training script that scored the best checkpoint."""
        self.repeated_step: int | None = None
        """See RunIdentity."""
        self._earlier_ending: RunEnding | None = None
        """That of the checkpoint which this launch found, unless it has `--resume`."""
        self._has_new_step_count = False
        self._delivered_step: int | None = None
        """Of the model that an earlier launch has delivered with the same training inputs."""
        self._delivered_ending: RunEnding | None = None
        """That of `_delivered_step`, if this launch has the same step count."""
        self._initial_id: CheckpointId | None = None
        """The checkpoint that this launch found."""
        catalog.is_restart_pending = request.restart_id is not None

    @property
    def is_delivered(self) -> bool:
        """Whether an earlier launch has delivered the newest checkpoint as the run's model."""
        ending, manifest = self._earlier_ending, self._catalog.manifest
        if not (ending and manifest and _is_delivered(ending)):
            return False
        return ending.checkpoint_id.step == manifest.checkpoint_id.step

    @property
    def awaits_stop(self) -> bool:
        """Whether no generation may start: the launcher stops the job once the run is accepted."""
        is_starting = not (self._membership.has_job_started or self.repeated_step)
        return self.request.is_after_stop_time and is_starting

    def get_logged_saved_step(self) -> int | None:
        """Return the newest saved step of this run in the logs of any coordinator's host."""
        hosts = [member.registration.host for member in self._membership.get_members("launcher")]
        if self.request.host_run is None:
            return self.request.logged_saved_step
        steps = (
            host.logged_saved_step
            for host in (*hosts, self.request.host_run.description)
            if host and self._catalog.run.restart_id in (None, host.logged_restart_id)
        )
        return max((step for step in steps if step is not None), default=None)

    def accept_launch(self, servers: list[Member]) -> None:
        """Check the quorum and prepare a grant. Raises JobError if this launch must not train."""
        if self._membership.has_job_started or self._catalog.has_committed:
            self._catalog.check_quorum(servers)
            return
        if self.divergence:
            raise JobError.from_outcome(self.divergence)
        catalog, inputs = self._catalog, self._collect_inputs()
        self._restore_local_record()
        self._apply_restart(servers)
        catalog.check_quorum(servers)
        if (manifest := catalog.manifest) is None:
            catalog.update_run(inputs=inputs, parent=None, stop_request=None, ending=None)
            catalog.update_run(argument_digests=[], partition_arguments={})
        else:
            self._check_history(manifest.history_id)
            self._initial_id = manifest.checkpoint_id
            run = self._read_earlier_run(manifest.checkpoint_id)
            changed_keys = _list_changed_keys(run, inputs, self.request)
            self._delivered_step = self._find_delivered_step(run, changed_keys)
            self._has_new_step_count = run.step_count != self.request.step_count
            if self._delivered_step is not None and not self._has_new_step_count:
                self._delivered_ending = run.get_ending(manifest.checkpoint_id)
            if not self.request.is_resume_forced:
                self._earlier_ending = run.get_ending(manifest.checkpoint_id)
                self._check_earlier_run(run, manifest.checkpoint_id.step, changed_keys)
                self._match_partitions(run.partition_arguments)
                if (ending := self._earlier_ending) and _has_failed(ending):
                    has_finished = ending.provisional_exit_code == ExitCode.FINISHED
                    if has_finished and not self._has_new_step_count:
                        self.repeated_step = manifest.checkpoint_id.step
            else:
                catalog.update_run(argument_digests=[], partition_arguments={})
            if run.best:
                self._check_best_score(run.best, changed_keys, EVALUATION_KEY in inputs)
            stop = run.stop_request
            if self.request.is_resume_forced or (stop and stop.step > manifest.checkpoint_id.step):
                stop = None
            changed_keys += [key for key in WARM_START_PATH_KEYS if inputs.get(key)]
            inputs = inputs | run.inputs | {key: inputs[key] for key in changed_keys}
            catalog.update_run(inputs=inputs, stop_request=stop, ending=run.ending)
            step = manifest.checkpoint_id.step
            if stop and self.is_delivered:
                raise JobError.from_outcome(self.create_finished_outcome(step))
            if stop:
                self.repeated_request = FinishRequested(stop.step, stop.reason)
        request = self.request
        catalog.update_run(output_directory=request.output_directory)
        if not (manifest and self.awaits_stop):
            catalog.update_run(step_count=request.step_count)
        self._record_directories()
        self.is_accepted, self.has_begun_run = True, manifest is None

    def follow_job(self, request: FinishRequested | None, step: int | None) -> None:
        """Record a call of `stop_job`, and the arguments of new workers."""
        catalog = self._catalog
        if self._membership.has_job_started and catalog.record and not self.is_accepted:
            self._join_running_job()
        if self.is_accepted and catalog.run.restart_id is None:
            self._refuse_restarting_hosts()
        stop, record = catalog.run.stop_request, catalog.record
        if stop and record and record.has_undone_call(stop.generation, stop.step):
            catalog.update_run(stop_request=None)
        elif request and self.is_accepted and catalog.run.stop_request is None:
            # An evaluation script's request has no step.
            stop = StopRequest(request.step or step or 0, request.reason, request.generation)
            catalog.update_run(stop_request=stop)
        if self.is_accepted:
            self._record_arguments()
            self._record_directories()
        if self.is_accepted and catalog.run.is_tentative and (step or catalog.manifest):
            catalog.update_run(is_tentative=False)

    def resolve_outcome(self, outcome: Outcome) -> Outcome:
        """`job.stop_time` delivers a model, which requires one that is trained and undelivered."""
        manifest = self._catalog.manifest
        if outcome.exit_code == ExitCode.FAILED:
            return self.refuse_repeated_failure(outcome)
        if outcome.exit_code != ExitCode.STOP_TIME or not self._catalog.has_committed:
            return outcome
        if manifest is None:
            return Outcome(ExitCode.FAILED, f"nothing was trained: {outcome.reason}")
        # An extended run is unfinished.
        has_steps_left = (self.request.step_count or math.inf) > manifest.checkpoint_id.step
        if self.is_delivered and not (self._has_new_step_count and has_steps_left):
            return self.create_finished_outcome(manifest.checkpoint_id.step)
        ending = self._catalog.run.get_ending(manifest.checkpoint_id)
        if ending and _has_failed(ending) and ending.provisional_exit_code != ExitCode.STOP_TIME:
            prefix = f"nothing was trained ({outcome.reason}) since the job failed: "
            reason = prefix + ending.outcome.reason.removeprefix(prefix)
            return Outcome(ending.outcome.exit_code, reason)
        return outcome

    def create_finished_outcome(self, step: int) -> Outcome:
        """It is a failure if the checkpoint at `step` is untrained or was delivered before."""
        ending, stop = self._earlier_ending, self._catalog.run.stop_request
        if step == 0:
            return Outcome(
                ExitCode.FAILED, f"nothing was trained: {stop.reason if stop else _NO_DATA}"
            )
        if ending and _is_delivered(ending) and ending.checkpoint_id.step == step:
            return _create_refusal(
                "nothing was trained, and an earlier launch has delivered this model "
                f"({ending.outcome.reason})"
            )
        suffix = f": {stop.reason}" if stop else ""
        return Outcome(ExitCode.FINISHED, f"finished at step {step}{suffix}")

    def refuse_repeated_failure(self, failure: Outcome) -> Outcome:
        """A script's failure says nothing about a delivered model to which it has added no step."""
        ending, manifest = self._delivered_ending, self._catalog.manifest
        is_unchanged = ending and manifest and ending.checkpoint_id == manifest.checkpoint_id
        if ending and is_unchanged and self._catalog.run.select_result(ending.checkpoint_id):
            return msgspec.structs.replace(failure, is_refusal=True)
        return failure

    def create_end_event(self, outcome: Outcome) -> JobEnded:
        """The logs describe the run, which a refused launch has not changed."""
        saved, ending = self._catalog.saved, self._earlier_ending
        if outcome.exit_code != ExitCode.INVALID_INPUT:
            ending = self._delivered_ending
        refusal = outcome.reason if outcome.is_refusal else None
        if not (self._is_known or self.is_accepted or self._membership.has_job_started):
            saved = None
        elif outcome.exit_code == ExitCode.CHECKPOINT_LOST and not self._catalog.has_committed:
            saved = saved if self._has_own_metadata else None  # It may be that of a copy.
        elif refusal and ending and ending.is_exported:
            earlier, step = ending.outcome, ending.checkpoint_id.step
            return JobEnded(earlier.exit_code, earlier.reason, step, refusal=refusal)
        elif outcome.exit_code == ExitCode.FINISHED and not self._catalog.has_committed:
            saved = self._catalog.manifest
        saved_step = saved.checkpoint_id.step if saved else None
        is_provisional = outcome.exit_code in EXPORTING_EXIT_CODES
        is_repeated = is_provisional and saved_step is not None
        is_repeated &= saved_step == self._delivered_step
        if outcome.exit_code == ExitCode.FINISHED and self._has_new_step_count:
            is_repeated &= (self.request.step_count or math.inf) <= (saved_step or 0)
        return JobEnded(
            outcome.exit_code, outcome.reason, saved_step, is_provisional, refusal, is_repeated
        )

    def record_ending(
        self, outcome: Outcome, is_exported: bool, provisional: Outcome | None = None
    ) -> None:
        """`provisional` is set if this launch has reached the export, and so judged the model."""
        manifest = self._catalog.manifest
        if manifest is None or not (self.is_accepted or self._membership.has_job_started):
            return
        is_refused = outcome.is_refusal or outcome.exit_code == ExitCode.INVALID_INPUT
        if is_refused and manifest.checkpoint_id == self._initial_id:
            return
        previous = self._catalog.run.get_ending(manifest.checkpoint_id)
        has_failed = outcome.exit_code in _SCRIPT_FAILURE_CODES
        if previous and _has_failed(previous) and not (provisional or has_failed):
            return  # An interruption does not make that checkpoint usable.
        is_rejected = provisional and outcome.exit_code == ExitCode.FAILED
        if previous and previous.outcome.exit_code in EXPORTING_EXIT_CODES and not is_rejected:
            # A launch that has saved nothing does not undo an earlier one's result.
            outcome = outcome if outcome.exit_code == ExitCode.FINISHED else previous.outcome
            is_exported |= previous.is_exported
        exit_code = provisional.exit_code if provisional else None
        ending = RunEnding(outcome, manifest.checkpoint_id, is_exported, exit_code)
        self._catalog.update_run(ending=ending)

    def _find_delivered_step(self, run: RunRecord, changed_keys: list[str]) -> int | None:
        ending = self._initial_id and run.get_ending(self._initial_id)
        workers = self._membership.get_members("worker")
        digests = {member.registration.argument_digest for member in workers}
        is_changed = bool(run.argument_digests) and not digests.issubset(run.argument_digests)
        is_changed |= any(not key.startswith("job.evaluation_script") for key in changed_keys)
        if ending and _is_delivered(ending) and not is_changed:
            return ending.checkpoint_id.step
        return None

    def _record_directories(self) -> None:
        hosts = [member.registration.host for member in self._membership.get_members("launcher")]
        hosts += [self.request.host_run.description] if self.request.host_run else []
        run = self._catalog.run
        directories, parent_ids = dict(run.coordinator_directories), dict(run.parent_ids)
        for host in hosts:
            if host and (index := host.coordinator_index) is not None:
                directories[index], parent_ids[index] = host.resolved_directory, host.parent_id
        if (directories, parent_ids) != (run.coordinator_directories, run.parent_ids):
            self._catalog.update_run(coordinator_directories=directories, parent_ids=parent_ids)

    def _check_best_score(
        self, best: BestRecord, changed_keys: list[str], has_evaluation_script: bool
    ) -> None:
        """A launcher evaluates an outdated checkpoint again. A training script cannot do so."""
        has_new_arguments = "job.arguments" in changed_keys
        evaluation_keys = {key for key in changed_keys if key.startswith(EVALUATION_KEY)}
        is_evaluated = not best.manifest.metrics if best.is_evaluated is None else best.is_evaluated
        if is_evaluated:
            if (has_new_arguments and has_evaluation_script) or evaluation_keys:
                self._catalog.update_run(best=msgspec.structs.replace(best, is_outdated=True))
        elif has_new_arguments or set(changed_keys).difference(evaluation_keys, DATA_KEYS):
            self.earlier_best_step = best.manifest.checkpoint_id.step

    def _record_arguments(self) -> None:
        """Hosts may have their own `job.arguments`, and may join after the start."""
        recorded = self._catalog.run.argument_digests
        workers = self._membership.get_members("worker")
        digests = {member.registration.argument_digest for member in workers}
        if not digests.issubset(recorded):
            self._catalog.update_run(argument_digests=sorted(digests.union(recorded)))
        run = self._catalog.run
        if len(run.argument_digests) > 1 and self._membership.data_scope != "global":
            current = {member.peer.index: _get_short_digest(member) for member in workers}
            if current.keys() - run.partition_arguments.keys():
                self._catalog.update_run(partition_arguments=current | run.partition_arguments)
        self._membership.partition_arguments = self._catalog.run.partition_arguments

    def _match_partitions(self, recorded: dict[int, str]) -> None:
        """Give each partition to a worker with the `job.arguments` with which it was read."""
        workers = self._membership.get_members("worker")
        self._membership.partition_arguments = recorded
        misplaced = [
            member
            for member in workers
            if not self._membership.can_read_partition(member.registration, member.peer.index)
        ]
        used = {member.peer.index for member in workers if member not in misplaced}
        free = sorted({*recorded, *(member.peer.index for member in workers)} - used)
        moves = {}
        for member in misplaced:
            matches = [index for index in free if recorded[index] == _get_short_digest(member)]
            if not matches:
                problem = f"no unread partition had the job.arguments of host {member.slot.host_id}"
                raise JobError.from_outcome(_create_refusal(problem))
            moves[member] = matches[0]
            free.remove(matches[0])
        for member, index in moves.items():
            self._membership.evict_process(member.peer.peer_id, f"it has to read partition {index}")
            self._membership.indexes.assign_index(member.slot, index, member.peer.site)
        if moves:
            raise RecoveryBlockedError("workers are restarting with the partitions of their data")

    def _restore_local_record(self) -> None:
        """Use the output directory's copy of the run's record if neither stores nor metadata do."""
        catalog, run = self._catalog, self.request.local_run
        if not catalog.run.inputs and catalog.history_id in self.request.history_ids:
            catalog.update_run(**msgspec.structs.asdict(run))

    def _apply_restart(self, servers: list[Member]) -> None:
        catalog, restart_id = self._catalog, self.request.restart_id
        if not self.request.would_discard_run(catalog.run.restart_id):
            self._check_discarded_stores(servers)
        if restart_id is None:
            self._refuse_restarting_hosts()
        elif self.request.would_discard_run(catalog.run.restart_id):
            if not all(map(self.request.would_discard_run, catalog.run.earlier_restart_ids)):
                reason = (
                    f"--restart has already begun a run with restart id {restart_id!r}, which a "
                    "later --restart has replaced; omit --restart to resume the later run, or set "
                    "a new LTPS_RESTART_ID to discard it"
                )
                raise JobError.from_outcome(
                    Outcome(ExitCode.INVALID_INPUT, reason, is_refusal=True)
                )
            self.check_warm_start()
            catalog.discard_runs(servers, restart_id)
            catalog.update_run(is_tentative=bool(catalog.run.discarded_history_ids))
        catalog.is_restart_pending = False
        catalog.merge_reports(servers)

    def _check_discarded_stores(self, servers: list[Member]) -> None:
        """A `--restart` that no store knows of took place elsewhere, and erases nothing here."""
        if (record := self._catalog.record) is None or record.run.is_tentative:
            return
        statuses = (member.registration.server_status for member in servers)
        reports = [report for status in statuses if status for report in status.stores]
        reports += [report for member in servers for report in member.stores]
        if any(record.history_id in report.get_history_ids() for report in reports):
            return
        stored_ids = {manifest.history_id for report in reports for manifest in report.manifests}
        if discarded_ids := stored_ids.intersection(record.run.discarded_history_ids):
            self._is_known = False  # The metadata's saved step must not enter these logs.
            reason = (
                f"the stores hold run {format_names(sorted(discarded_ids))}, which according to "
                "the metadata store a --restart has discarded on other stores; start those, or "
                "pass --resume with that run's output directory to continue from these"
            )
            if self._catalog.saved:  # The run that replaced them has a checkpoint, but not here.
                raise JobError(ExitCode.CHECKPOINT_LOST, reason)
            raise JobError.from_outcome(Outcome(ExitCode.INVALID_INPUT, reason, is_refusal=True))

    def _refuse_restarting_hosts(self) -> None:
        if self.restarting_hosts:
            raise JobError(
                ExitCode.INVALID_INPUT,
                f"--restart is set on host {format_names(sorted(self.restarting_hosts))}, but the "
                "leading coordinator was started without it: pass it on all hosts, or on none",
            )

    def _join_running_job(self) -> None:
        """A coordinator's host may rejoin with the command line that restarted the run."""
        self._catalog.is_restart_pending = False
        run = self._catalog.run
        keys = set(_list_changed_keys(run, self.request.inputs, self.request))
        if len(run.coordinator_directories) > 1:
            keys.discard("job.arguments")  # RunAdmission compares them by coordinator index.
        if self.request.would_discard_run(run.restart_id) and (run.restart_id is None or keys):
            raise JobError(
                ExitCode.INVALID_INPUT,
                "--restart found the earlier job still running on other hosts, and has stopped "
                "it: start all hosts again",
            )
        if self.request.logged_saved_step is not None and not self.request.is_resume_forced:
            self._membership.argument_digests = run.argument_digests
        self.is_accepted = True

    def _check_history(self, history_id: str) -> None:
        own_ids = self.request.history_ids
        if own_ids and own_ids.isdisjoint([history_id, *self._catalog.run.discarded_history_ids]):
            reason = (
                f"the servers' stores hold run {history_id}, but the output directory of the "
                f"coordinator holds run {format_names(sorted(own_ids))}: pass the directories of "
                "one run on every host"
            )
            raise JobError.from_outcome(Outcome(ExitCode.INVALID_INPUT, reason, is_refusal=True))

    def _collect_inputs(self) -> dict[str, Any]:
        """The coordinator's host need not have the script."""
        inputs = dict(self.request.inputs)
        for member in self._membership.get_members("worker"):
            inputs |= member.registration.source_digests
        return inputs

    def _read_earlier_run(self, checkpoint_id: CheckpointId) -> RunRecord:
        record, run = self._catalog.record, self.request.local_run
        if record and record.run.inputs:
            return record.run
        ending = run.ending
        if ending and ending.checkpoint_id.step == checkpoint_id.step:  # Logs name only the step.
            ending = msgspec.structs.replace(ending, checkpoint_id=checkpoint_id)
        return msgspec.structs.replace(run, ending=ending)

    def _check_earlier_run(self, run: RunRecord, step: int, changed_keys: list[str]) -> None:
        ending = self._earlier_ending
        exit_code = ending.outcome.exit_code if ending else None
        if exit_code == ExitCode.FAILED:  # The script may be corrected after an exception.
            changed_keys = [key for key in changed_keys if key in DATA_KEYS]
        was_interrupted = run.inputs and _may_lose_directory(ending)
        was_interrupted = was_interrupted and not self.is_directory_elsewhere
        request = self.request
        is_moved_extension = (
            run.step_count == step < (request.step_count or 0)
            and run.output_directory != request.output_directory
        )
        self._membership.argument_digests = run.argument_digests
        changed_keys = changed_keys or [
            f"job.arguments on host {member.slot.host_id}"
            for member in self._membership.get_members("worker")
            if not self._membership.accepts_arguments(member.registration)
        ]
        if changed_keys:
            problem = f"{format_names(changed_keys)} changed since step {step} was saved"
        elif not (
            self._is_known or was_interrupted or is_moved_extension or self._has_standby_trace(run)
        ):
            problem = f"the servers' stores hold step {step} of a run that the output directory of "
            problem += "the coordinator has no trace of"
        else:
            return
        self._membership.argument_digests = []  # Or a host would not learn of the refusal.
        raise JobError.from_outcome(_create_refusal(problem))

    def _has_standby_trace(self, run: RunRecord) -> bool:
        """Return whether another coordinator's output directory shows a checkpoint of `run`.

        This leader may have missed the earlier launch. Raises while such a host is still absent.
        """
        if self.request.host_run is None:
            return False
        own, recorded = self.request.host_run.description, run.coordinator_directories
        own_index = own.coordinator_index or 0
        if recorded.get(own_index, own.resolved_directory) != own.resolved_directory:
            return False
        hosts = [member.registration.host for member in self._membership.get_members("launcher")]
        if any(
            host.logged_saved_step is not None and self._catalog.history_id in host.history_ids
            for host in filter(None, hosts)
        ):
            return True
        present = {own_index, *(host.coordinator_index for host in hosts if host)}
        if names := [f"coordinator:{index}" for index in recorded if index not in present]:
            problem = (
                "the servers' stores hold a run that the leader's output directory has no trace "
                f"of, and {format_names(names)}, which took part in it, is not running"
            )
            raise RecoveryBlockedError(_create_refusal(problem).reason, ExitCode.INVALID_INPUT)
        return False


def is_own_record(request: RunRequest, record: GenerationRecord) -> bool:
    """Return whether `record`, from a metadata store that runs share, is of this launch's run."""
    if request.host_run is None:
        return True
    identity, host, run = request.host_run.read_identity(), request.host_run.description, record.run
    if identity and identity.history_id:
        return identity.history_id == record.history_id
    is_moved = run.output_directory != request.output_directory
    known = request.local_run.coordinator_directories
    known = known | {host.coordinator_index or 0: host.resolved_directory}
    if request.is_resume_forced and any(
        known.get(index, path) != path for index, path in run.coordinator_directories.items()
    ):
        return False  # The record may be that of a copy which was launched later.
    if own_ids := host.history_ids - host.unowned_history_ids:
        is_discarded = not own_ids.isdisjoint(run.discarded_history_ids)
        return record.history_id in own_ids or (is_discarded and not request.is_resume_forced)
    if not run.inputs:  # Of a release up to 0.2.
        return request.logged_saved_step is not None
    was_moved_aside = record.history_id in request.sibling_runs.values()
    if is_moved or was_moved_aside:
        return False
    # The launch ended in order, and the file system that held its directory is intact.
    has_ended = run.ending and run.ending.checkpoint_id.generation == record.generation
    was_deleted = has_ended and host.parent_id and host.parent_id in run.parent_ids.values()
    is_lost = _may_lose_directory(run.ending) and not was_deleted
    is_lost = is_lost and not _list_changed_keys(run, request.inputs, request)
    return is_lost or request.logged_saved_step is not None


def _create_refusal(problem: str) -> Outcome:
    reason = (
        f"{problem}; pass --resume to continue that run, or use a new --output-directory on every "
        "host to begin another"
    )
    return Outcome(ExitCode.INVALID_INPUT, reason, is_refusal=True)


def _get_short_digest(member: Member) -> str:
    return member.registration.argument_digest[:16]


def _may_lose_directory(ending: RunEnding | None) -> bool:
    """A crash, a stall or a preemption may cost a disk. After other endings, a user deleted it."""
    if ending and ending.outcome.exit_code == ExitCode.TERMINATED:
        return not ending.outcome.is_interactive
    return ending is None or ending.outcome.exit_code == ExitCode.STALLED


def _has_failed(ending: RunEnding) -> bool:
    return ending.outcome.exit_code in _SCRIPT_FAILURE_CODES


def _is_delivered(ending: RunEnding) -> bool:
    return ending.is_exported and ending.outcome.exit_code == ExitCode.FINISHED


def _list_changed_keys(run: RunRecord, inputs: dict[str, Any], request: RunRequest) -> list[str]:
    """A resume may omit the warm start, which it does not read, or name another copy of it."""
    recorded = run.inputs
    keys = [key for key, value in inputs.items() if value not in (None, recorded.get(key, value))]
    has_standbys = len(run.coordinator_directories) > 1
    if "job.arguments" in keys and has_standbys and not request.is_resume_forced:
        # `run.inputs` has those of one leader, and another coordinator's host may have its own.
        digest = compute_checksum([repr(inputs["job.arguments"]).encode()])
        if digest in run.argument_digests:
            keys.remove("job.arguments")
    content_id = expected_id = inputs.get(WARM_START_CONTENT_KEY)
    if run.parent and recorded.get("job.initial_checkpoint"):
        expected_id = str(run.parent.step)  # Release 0.3 recorded no other trace of the content.
    is_copy = WARM_START_KEY in inputs and inputs[WARM_START_KEY] == recorded.get(WARM_START_KEY)
    is_copy &= content_id == recorded.get(WARM_START_CONTENT_KEY, expected_id)
    for key in set(keys).intersection(WARM_START_PATH_KEYS):
        # Coordinators with their own working directories resolve one relative path differently.
        if recorded[key] and (
            is_copy
            or _get_relative_path(inputs[key], request.output_directory)
            == _get_relative_path(recorded[key], run.output_directory)
        ):
            keys.remove(key)
    return [key for key in keys if key != WARM_START_CONTENT_KEY or WARM_START_KEY not in keys]


def _get_relative_path(path: str, output_directory: str) -> str:
    """`output_directory` is a string literal, as in RunRecord, or empty if it is unknown."""
    return os.path.relpath(path, ast.literal_eval(output_directory)) if output_directory else path
