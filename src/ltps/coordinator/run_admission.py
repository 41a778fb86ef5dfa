"""Keeps the processes of other runs out, although they have the job's secret and address.

No part of a registration takes effect before it has passed here, and the leader and a process act
on nothing else from each other until then. journal/run-identity.md has the alternatives.
"""

import msgspec

from ltps.checkpoint.lineage import Lineage
from ltps.control import messages
from ltps.control.run_identity import HostDescription, HostRun, RunIdentity
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import JobError, format_names
from ltps.coordinator.member import Member
from ltps.coordinator.run_request import EVALUATION_KEY, SELECTION_KEY
from ltps.exchange.assignment import EXPORTING_EXIT_CODES, ExitCode, Outcome
from ltps.link.interfaces import PeerId
from ltps.logs.table_events import ModelNotice


class RunAdmission:
    def __init__(self, cluster: Cluster, host: HostRun) -> None:
        self.refusal: Outcome | None = None
        """Set if this coordinator's launch must end, and leave a running job as it is."""
        self._cluster = cluster
        self._membership = cluster.membership
        self._catalog = cluster.catalog
        self._request = cluster.run.request
        self._host = own = host.description
        self._index = own.coordinator_index or 0
        self._identity = host.read_identity() or RunIdentity(
            cluster.peer_id.hex(), {self._index: own}
        )
        self._pending: dict[PeerId, messages.Register] = {}
        self._announced: set[Member] = set()
        self._lineages: dict[str | None, tuple[Lineage, str]] = {}
        """By store id: its state when it first registered, and its location."""
        if (record := cluster.catalog.record) and (saved := cluster.catalog.saved):
            lineage = Lineage(record, saved.checkpoint_id, None)
            self._lineages[None] = lineage, "the coordinator's metadata"

    def add_registration(self, source: PeerId, registration: messages.Register) -> None:
        self._pending[source] = registration

    def take_registration(self, has_job_ended: bool) -> tuple[PeerId, messages.Register] | None:
        """Return a registration of this run, and refuse those of others."""
        for source, registration in list(self._pending.items()):
            if self._must_release_stores(registration):
                del self._pending[source]
                self._membership.reject_stores(source)
                continue
            try:
                refusal = self._check_registration(registration)
                refusal = refusal or self._check_lineages(registration)
            except JobError as error:
                self.refusal = error.outcome
                continue
            if refusal is None:
                if registration.run:
                    self._catalog.add_discarded_runs(registration.run.discarded_history_ids)
                return source, self._pending.pop(source)
            # A new host may be early for the next run, whose coordinator is to replace this one.
            if registration.run or not (has_job_ended or self._has_lost_stores()):
                del self._pending[source]
                self._membership.refuse_process(source, refusal)
                self._report_earlier_run(registration)
        return None

    def announce_run(self) -> None:
        catalog, identity = self._catalog, self._identity
        if self._cluster.run.is_accepted and catalog.has_committed and catalog.record:
            # The hosts discard a run after the stores, or it could resume without its logs.
            is_tentative = catalog.run.is_tentative or (
                identity.is_tentative and not catalog.is_run_committed
            )
            identity = msgspec.structs.replace(
                identity,
                is_tentative=is_tentative and catalog.saved is None,
                history_id=catalog.record.history_id,
                repeated_step=identity.repeated_step or self._cluster.run.repeated_step,
                restart_id=catalog.record.run.restart_id,
                discarded_history_ids=frozenset(catalog.record.run.discarded_history_ids),
            )
        self._set_identity(identity)
        members = set(self._membership.members.values())
        for member in members - self._announced:
            self._membership.send_message(member, messages.RunAnnounced(self._identity))
        self._announced = members

    @property
    def _is_undecided(self) -> bool:
        """Whether this leader has neither accepted its launch nor joined a running one."""
        return self._identity.history_id is None and not self._cluster.run.is_accepted

    def _report_earlier_run(self, registration: messages.Register) -> None:
        """Warn if a refused host may hold the run that this launch was meant to resume."""
        host, record = registration.host, self._catalog.record
        if not (host and record and self._cluster.run.has_begun_run) or record.run.restart_id:
            return
        other_ids = host.stored_history_ids - self._get_history_ids()
        if other_ids and not self._host.list_different_inputs(host):
            message = (
                "this launch started at step 0, since none of its cluster.server_count servers had "
                f"a checkpoint, but host {registration.slot.host_id} has run "
                f"{format_names(sorted(other_ids))}. To resume that run, stop the job, delete the "
                "directories of the running hosts, and count all servers in cluster.server_count"
            )
            self._cluster.events.emit(ModelNotice(message, is_warning=True))

    def _has_lost_stores(self) -> bool:
        servers = self._membership.get_members("server")
        return self._membership.has_job_started and not self._catalog.has_majority(servers)

    def _get_history_ids(self) -> frozenset[str]:
        """Return the id of the run, and those that it has discarded."""
        if self._is_undecided:
            return self._host.history_ids - self._host.unowned_history_ids
        identity = self._identity
        if identity.history_id:
            return identity.discarded_history_ids | {identity.history_id}
        return frozenset([*self._catalog.run.discarded_history_ids, self._catalog.history_id or ""])

    def _set_identity(self, identity: RunIdentity) -> None:
        previous, self._identity = self._identity, identity
        if previous.history_id is None and identity.history_id:
            # These hosts were admitted before the leader knew its run.
            for member in list(self._membership.members.values()):
                if refusal := self._check_host(member.registration):
                    self._cluster.run.restarting_hosts.discard(member.slot.host_id)
                    self._membership.refuse_process(member.peer.peer_id, refusal)
        hosts = [member.registration.host for member in self._membership.get_members("launcher")]
        coordinators = identity.coordinators | {
            host.coordinator_index: host
            for host in (*hosts, self._host)
            if host and host.coordinator_index is not None
        }
        self._identity = msgspec.structs.replace(identity, coordinators=coordinators)
        if self._identity != previous:
            self._announced = set()

    def _check_registration(self, registration: messages.Register) -> Outcome | None:
        """Return the outcome with which to refuse the process."""
        run = registration.run
        if run and run.launch_id == self._identity.launch_id:
            return self._check_stores(registration)
        if run is None:
            return self._check_host(registration)
        problem = self._describe_other_launch(run, registration.job_outcome)
        if problem:
            reason = f"another launch has replaced the job of host {registration.slot.host_id}"
            return Outcome(ExitCode.STALLED, f"{reason}: {problem}")
        if self._is_undecided and run.history_id:
            self._set_identity(run)
            return None
        return self._check_host(registration)

    def _describe_other_launch(self, run: RunIdentity, outcome: Outcome | None) -> str | None:
        """Return why a process that an earlier leader has admitted must not join this one."""
        if run.launch_id in self._request.ended_launch_ids:
            return "it has ended"
        # A coordinator's host that restarts after the final checkpoint still has to export it.
        may_export = self._is_undecided and run.history_id
        if outcome and not (may_export and outcome.exit_code in EXPORTING_EXIT_CODES):
            return "it has ended"
        own_ids = self._get_history_ids()
        if self._is_undecided:
            is_known = not own_ids.isdisjoint({run.history_id, *run.discarded_history_ids})
        else:
            is_known = run.history_id == (self._identity.history_id or self._catalog.history_id)
        if run.history_id and own_ids and not is_known:
            return f"the coordinator has another run, in {self._host.resolved_directory}"
        difference = self._describe_difference(run, self._host, is_known)
        if self._is_undecided and run.history_id and (is_known or not difference):
            return self._check_rejoin(run, difference)
        return difference

    def _check_rejoin(self, run: RunIdentity, difference: str | None) -> str | None:
        """This coordinator's host has started again while other hosts still run its job."""
        has_restart = self._request.would_discard_run(run.restart_id)
        earlier_id = run.coordinators.get(self._index, self._host).scheduler_restart_id
        is_new_submission = self._host.scheduler_restart_id not in (None, earlier_id)
        if has_restart and (difference or is_new_submission):
            return "--restart discards its run"
        if has_restart and run.restart_id is None:
            difference = "this host has --restart"
        elif difference is None or self._request.is_resume_forced:
            return difference
        reason = (
            f"the job is still running on other hosts, and {difference}: run its original command "
            "to rejoin it, or stop those hosts first"
        )
        raise JobError.from_outcome(Outcome(ExitCode.INVALID_INPUT, reason, is_refusal=True))

    def _describe_difference(
        self, run: RunIdentity, host: HostDescription, is_known: bool
    ) -> str | None:
        """Compare `host` with the coordinators of `run`. `is_known` is set if it holds that run."""
        index = host.coordinator_index
        if index is not None and (earlier := run.coordinators.get(index)):
            if keys := earlier.list_different_inputs(host):
                return f"{format_names(keys)} of coordinator:{index} changed"
            if not (is_known or self._is_same_directory(earlier, host)):
                return (
                    f"--output-directory of coordinator:{index} changed from "
                    f"{earlier.resolved_directory} to {host.resolved_directory}"
                )
            return None
        for other in run.coordinators.values():
            has_own_arguments = "job.arguments" in other.list_different_inputs(host)
            if is_known or not has_own_arguments or other.has_same_directory_option(host):
                return None
        return (
            "both job.arguments and --output-directory differ between "
            f"{host.resolved_directory} and the coordinator's {other.resolved_directory}"
        )

    def _is_same_directory(self, earlier: HostDescription, host: HostDescription) -> bool:
        """A machine that replaces a lost one may run the command in another working directory."""
        return earlier.resolved_directory == host.resolved_directory or (
            earlier.output_directory == host.output_directory
            and earlier.resolved_directory not in self._request.sibling_runs
        )

    def _check_host(self, registration: messages.Register) -> Outcome | None:
        """Judge a host that has not yet joined this launch by its command line and directories."""
        if (host := registration.host) is None:  # A command such as `ltps export`.
            return None
        own_ids, identity = self._get_history_ids(), self._identity
        is_known = not own_ids.isdisjoint(host.history_ids)
        # Releases up to 0.3 left no run id on a host without stores.
        has_trained = registration.argument_digest in self._catalog.run.argument_digests
        has_trained &= bool(self._host.history_ids) and not self._catalog.is_restart_pending
        holds_run = is_known and host.history_ids.isdisjoint(identity.discarded_history_ids)
        if problem := self._describe_difference(identity, host, holds_run or has_trained):
            return _create_refusal(registration, problem)
        if not is_known and (problem := self._describe_other_directory(host)):
            return _create_refusal(registration, problem)
        keys = {EVALUATION_KEY, SELECTION_KEY}.intersection(self._host.list_different_inputs(host))
        if keys and host.coordinator_index is not None:
            reason = (
                f"{min(keys)} differs between host {registration.slot.host_id} and "
                f"coordinator:{self._index}, so they would select different models"
            )
            return Outcome(ExitCode.INVALID_INPUT, reason, is_refusal=True)
        if host.has_restart and identity.history_id and identity.restart_id is None:
            reason = (
                f"--restart is set on host {registration.slot.host_id}, but the running job was "
                "started without it: omit it to join that job"
            )
            return Outcome(ExitCode.INVALID_INPUT, reason, is_refusal=True)
        return self._check_stores(registration)

    def _describe_other_directory(self, host: HostDescription) -> str | None:
        """Return why the output directory of a host without a trace of this run is another's."""
        own_ids = self._get_history_ids()
        siblings = self._request.sibling_runs
        if host.output_directory in siblings and siblings[host.output_directory] not in own_ids:
            if host.stored_history_ids and not own_ids and not self._host.has_restart:
                self._cluster.run.is_directory_elsewhere = True
                return None  # RunTracker decides whether to continue the run in these stores.
            if not (host.history_ids and self._is_undecided and self._request.is_resume_forced):
                return f"{host.output_directory} is another run's on the coordinator's host"
        # Without a coordinator or stores, a directory holds only logs, which the host moves aside.
        is_reused = host.coordinator_index is None and host.has_same_directory_option(self._host)
        is_replaced = host.has_restart or is_reused
        if host.history_ids and not (self._is_undecided or is_replaced):
            return f"{host.resolved_directory} holds run {format_names(sorted(host.history_ids))}"
        return None

    def _check_stores(self, registration: messages.Register) -> Outcome | None:
        history_ids = set(registration.host.stored_history_ids if registration.host else ())
        if status := registration.server_status:
            history_ids |= {item.history_id for store in status.stores for item in store.manifests}
        if self._is_undecided or not (other_ids := history_ids - self._get_history_ids()):
            return None
        return _create_refusal(
            registration, f"its stores hold run {format_names(sorted(other_ids))}"
        )

    def _check_lineages(self, registration: messages.Register) -> Outcome | None:
        """Refuse the host of a diverged store, or the launch if it has yet to choose a side."""
        for report in registration.server_status.stores if registration.server_status else ():
            record = report.record
            if record is None or not report.manifest_ids or report.store_id in self._lineages:
                continue
            is_discarded = record.history_id in self._catalog.run.discarded_history_ids
            if is_discarded or self._request.would_discard_run(record.run.restart_id):
                continue
            lineage = Lineage(record, max(report.manifest_ids), report.store_id)
            location = f"host {registration.slot.host_id}"
            for other, other_location in self._lineages.values():
                if not lineage.conflicts_with(other):
                    continue
                reason = (
                    f"run {record.history_id} has diverged, as after a restored backup: separate "
                    f"launches saved step {lineage.checkpoint_id.step} on {location} and step "
                    f"{other.checkpoint_id.step} on {other_location}; move away the directories "
                    "of the side that you abandon"
                )
                outcome = Outcome(ExitCode.INVALID_INPUT, reason, is_refusal=True)
                if not (self._cluster.run.is_accepted or self._membership.has_job_started):
                    self._cluster.run.divergence = outcome
                elif not registration.has_job_started:
                    return outcome
            self._lineages[report.store_id] = lineage, location
        return None

    def _must_release_stores(self, registration: messages.Register) -> bool:
        """Return whether the host has offered stores that this launch has no reason to use."""
        host, own_ids, request = registration.host, self._get_history_ids(), self._request
        if host is None or registration.run or host.unowned_history_ids <= own_ids:
            return False
        if own_ids:
            return True
        is_resume = request.is_resume_forced or request.logged_saved_step is not None
        return not is_resume and (host.has_legacy_stores or self._host.has_restart)


def _create_refusal(registration: messages.Register, problem: str) -> Outcome:
    reason = (
        f"host {registration.slot.host_id} belongs to another run than the coordinator: {problem}; "
        "give each run its own --output-directory, and pass it on all hosts"
    )
    return Outcome(ExitCode.INVALID_INPUT, reason, is_refusal=True)
