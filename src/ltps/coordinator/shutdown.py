"""Ends a job: workers and launchers first, and servers once nobody reads from them.

An outcome with a model is provisional, since the scripts and the last evaluation still run:
1. Each launcher reports the indexes of its completed scripts once its workers have exited. The
   coordinator sends all of them to every launcher, which starts the last evaluations.
2. Each launcher acknowledges the outcome, with the failure of a script or of its evaluation.
3. The coordinator requires the completed script of every worker index, applies
   `checkpoint.best_threshold`, and sends the result to all launchers.
4. They write the model and acknowledge again. The outcome is then logged and recorded.
"""

import contextlib

import msgspec

from ltps.checkpoint.records import RunEnding
from ltps.control import messages
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import JobError, format_names
from ltps.coordinator.member import Member
from ltps.exchange.assignment import EXPORTING_EXIT_CODES, ExitCode, Outcome
from ltps.logs.control_events import OutcomeConfirmed

_COMMIT_TIMEOUT_COUNT = 5
"""How many failure timeouts the servers stay for a change of the run's record."""


class Shutdown:
    def __init__(self, cluster: Cluster) -> None:
        self.acknowledgments: dict[Member, messages.EndAcknowledged] = {}
        self.script_reports: dict[Member, messages.ScriptsEnded] = {}
        self._cluster = cluster
        self._announced_scripts: dict[Member, messages.ScriptsEnded] = {}
        self._sent: dict[Member, bool] = {}
        """`may_exit` of the last message to each member."""
        self._uncommitted_time: float | None = None
        self._result_recipients: set[Member] = set()
        self._is_decided = False
        self._incomplete_indexes: set[int] = set()
        """As of the decision, so that a later report cannot give the hosts different results."""
        self._confirmed: Outcome | None = None

    def announce_outcome(self, outcome: Outcome) -> bool:
        """Announce `outcome`, and return whether the coordinator may exit."""
        membership, catalog = self._cluster.membership, self._cluster.catalog
        is_run_recorded = self._replicate_run(outcome)
        saved_step = self._get_saved_step()
        membership.refuse_waiting(outcome)
        if not self._is_decided:
            self._incomplete_indexes = self._find_incomplete_indexes(outcome)
        awaited_hosts = self._find_awaited_hosts()
        awaited = {*self._find_awaited_collectors(outcome), *awaited_hosts}
        remaining = [
            member
            for member in membership.members.values()
            if (member not in self.acknowledgments or self.acknowledgments[member].awaits_result)
            and (member.is_responsive or member in awaited)
        ]
        clients = [member for member in remaining if member.peer.role != "server"]
        # After a failover, the collector and the workers may still be looking for this leader.
        is_complete = is_run_recorded and not membership.is_incomplete()
        if outcome.exit_code == ExitCode.FINISHED and not (
            awaited_hosts or membership.is_incomplete()
        ):
            self._announce_scripts()
        self._is_decided |= is_complete and all(map(self.acknowledgments.__contains__, clients))
        if self._is_decided and outcome.exit_code in EXPORTING_EXIT_CODES:
            # The other hosts get it after the collectors, whose writes may still fail.
            collectors = [m for m in clients if m.registration.is_collector and m.is_responsive]
            self._send_result(
                outcome, [m for m in collectors or clients if m in self.acknowledgments]
            )
            if not (clients or self._confirmed):
                self._confirm_result(outcome)
                is_complete &= self._replicate_run(outcome)
            if self._confirmed:  # A paused host finds it in its socket, or else has no result.
                silent = [m for m in membership.members.values() if not m.is_responsive]
                self._send_result(outcome, [m for m in silent if m.peer.role == "launcher"])
        may_servers_exit = is_complete and not clients
        if catalog.is_committed:
            servers = membership.get_members("server")
            catalog.update_stores([member for member in servers if not self._sent.get(member)])
        for member in membership.members.values():
            may_exit = member.peer.role != "server" or (
                may_servers_exit and not self._cluster.catalog.has_pending_update(member)
            )
            if member not in self._sent or may_exit > self._sent[member]:
                self._sent[member] = may_exit
                membership.send_message(member, messages.EndJob(outcome, saved_step, may_exit))
        return may_servers_exit and not remaining

    def _get_saved_step(self) -> int | None:
        """The processes know of a checkpoint that a new leader has yet to find in the stores."""
        saved, members = self._cluster.catalog.saved, self._cluster.membership.members.values()
        steps = [member.registration.saved_step for member in members]
        steps.append(saved.checkpoint_id.step if saved else None)
        return max((step for step in steps if step is not None), default=None)

    def _find_failure(self) -> Outcome | None:
        items, catalog = self.acknowledgments.values(), self._cluster.catalog
        failures = [item.failure for item in items]
        ending = catalog.manifest and catalog.run.get_ending(catalog.manifest.checkpoint_id)
        # The launcher that exported the model may have exited under an earlier leader.
        is_decided = not (self._result_recipients or any(item.awaits_result for item in items))
        was_exported = is_decided and ending and ending.is_exported
        if not (was_exported or any(item.has_exported for item in items)):
            failures += [item.export_failure for item in items]
        return next(filter(None, failures), None)

    def _find_incomplete_indexes(self, outcome: Outcome) -> set[int]:
        """Return those of the workers whose scripts are not known to have run to their end."""
        if outcome.exit_code != ExitCode.FINISHED or not self._cluster.has_scripts:
            return set()
        # `python SCRIPT` has no launcher, and the exit code of its own process is the result.
        unsupervised = (
            member.peer.index
            for member in self._cluster.membership.members.values()
            if member.peer.role == "worker" and member.registration.host is None
        )
        indexes = set(range(self._cluster.config.cluster.worker_count))
        return indexes.difference(unsupervised, self._get_completed_indexes())

    def _decide_result(self, outcome: Outcome) -> Outcome:
        failure = self._find_failure()
        if indexes := self._incomplete_indexes:
            failure = failure or Outcome(
                ExitCode.FAILED,
                f"{outcome.reason}, but {format_names(f'worker:{i}' for i in sorted(indexes))} "
                "was lost before the end of its script; the same command runs that code again",
            )
            return self._cluster.run.refuse_repeated_failure(failure)
        if failure:
            return failure
        run, manifest = self._cluster.catalog.run, self._cluster.catalog.manifest
        if manifest and run.select_result(key := manifest.checkpoint_id) is None:
            return Outcome(ExitCode.FAILED, run.describe_missed_threshold(key) or "")
        return outcome

    def _announce_scripts(self) -> None:
        membership = self._cluster.membership
        launchers = membership.get_members("launcher")
        if not all(map(self._has_reported_scripts, launchers)):
            return
        message = messages.ScriptsEnded(self._get_completed_indexes())
        for member in launchers:
            if member in self.script_reports and self._announced_scripts.get(member) != message:
                self._announced_scripts[member] = message
                membership.send_message(member, message)

    def _has_reported_scripts(self, launcher: Member) -> bool:
        return launcher in self.script_reports or launcher in self.acknowledgments

    def _get_completed_indexes(self) -> frozenset[int]:
        return frozenset().union(*(item.completed_indexes for item in self.script_reports.values()))

    def _send_result(self, outcome: Outcome, recipients: list[Member]) -> None:
        catalog = self._cluster.catalog
        for member in recipients:
            if member not in self._result_recipients:
                self._result_recipients.add(member)
                result, run = self._confirmed or self._decide_result(outcome), catalog.run
                if manifest := catalog.manifest:
                    is_exported = result.exit_code in EXPORTING_EXIT_CODES
                    ending = RunEnding(
                        result, manifest.checkpoint_id, is_exported, outcome.exit_code
                    )
                    run = msgspec.structs.replace(run, ending=ending)
                self._cluster.membership.send_message(member, messages.ResultDecided(result, run))

    def _confirm_result(self, outcome: Outcome) -> None:
        catalog = self._cluster.catalog
        self._confirmed = result = self._decide_result(outcome)
        if result.is_refusal:
            self._cluster.events.emit(self._cluster.run.create_end_event(result))
            return
        key = catalog.manifest and catalog.run.select_result(catalog.manifest.checkpoint_id)
        event = OutcomeConfirmed(result.exit_code, result.reason, key.step if key else None)
        self._cluster.events.emit(event)

    def _replicate_run(self, outcome: Outcome) -> bool:
        """Return whether the run's record is committed, or cannot be."""
        membership, catalog = self._cluster.membership, self._cluster.catalog
        has_run = catalog.has_committed or membership.has_job_started
        if not (has_run or outcome.exit_code == ExitCode.FINISHED) or self._has_released_server():
            return True
        servers, clock = membership.get_members("server"), self._cluster.clock
        with contextlib.suppress(JobError):
            catalog.merge_reports(servers)
            if self._confirmed:
                items = self.acknowledgments.values()
                has_exported = any(item.has_exported and not item.awaits_result for item in items)
                self._cluster.run.record_ending(self._confirmed, has_exported, provisional=outcome)
            elif outcome.exit_code not in EXPORTING_EXIT_CODES:
                self._cluster.run.record_ending(outcome, is_exported=False)
            if catalog.has_base and catalog.has_majority(servers):
                catalog.update_voters(servers, [])
                catalog.replicate_state(servers)
                if not catalog.is_run_committed:
                    self._uncommitted_time = self._uncommitted_time or clock.now
                    return clock.has_elapsed(self._uncommitted_time, _COMMIT_TIMEOUT_COUNT)
        self._uncommitted_time = None
        return True

    def _has_released_server(self) -> bool:
        return any(self._sent[member] for member in self._sent if member.peer.role == "server")

    def _find_awaited_collectors(self, outcome: Outcome) -> list[Member]:
        """Until one collector has the model, silent ones get `cluster.stall_timeout_s`."""
        cluster = self._cluster
        members = cluster.membership.members.values()
        collectors = [member for member in members if member.registration.is_collector]
        is_collected = any(
            (item := self.acknowledgments.get(member))
            and (member.is_responsive or not item.awaits_result)
            and not item.export_failure
            for member in collectors
        )
        if is_collected or outcome.exit_code not in EXPORTING_EXIT_CODES:
            return []
        min_time = cluster.clock.now - cluster.config.cluster.stall_timeout_s
        return [member for member in collectors if member.last_echo > min_time]

    def _find_awaited_hosts(self) -> list[Member]:
        """A silent launcher gets `cluster.stall_timeout_s` to report the end of its scripts."""
        if self._is_decided or self._find_failure():
            return []
        cluster, indexes = self._cluster, self._incomplete_indexes
        host_ids = {
            record.slot.host_id
            for record in cluster.membership.indexes.get_persistent_records()
            if record.slot.role == "worker" and record.index in indexes
        }
        min_time = cluster.clock.now - cluster.config.cluster.stall_timeout_s
        return [
            member
            for member in cluster.membership.members.values()
            if member.peer.role == "launcher"
            and member.slot.host_id in host_ids
            and member.last_echo > min_time
            and not self._has_reported_scripts(member)
        ]
