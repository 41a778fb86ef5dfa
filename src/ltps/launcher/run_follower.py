"""Lets a host's directories follow the run, from the moment at which the launch is accepted."""

from collections.abc import Callable

from ltps.control.run_identity import RunIdentity
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.exchange.assignment import EXPORTING_EXIT_CODES, ExitCode, Outcome
from ltps.launcher.best_checkpoint import BestDirectory
from ltps.launcher.collected_checkpoint import CollectedCheckpoint
from ltps.launcher.launch import Launch
from ltps.launcher.output import print_error
from ltps.launcher.run_trace import format_path, read_trace, update_trace
from ltps.server.store_witness import record_server_count


class RunFollower:
    """Its methods block on the disk."""

    def __init__(
        self,
        launch: Launch,
        client: CoordinatorClient,
        best: BestDirectory,
        collected: CollectedCheckpoint,
        start_monitor: Callable[[], None],
    ) -> None:
        self._launch = launch
        self._client = client
        self._best = best
        self._collected = collected
        self._start_monitor = start_monitor
        self._results = launch.earlier_results
        self._is_accepted = False
        self._traced_history_id: str | None = None
        self._tentative_history_id: str | None = None
        self._witnessed_step: int | None = None

    def follow_run(self, outcome: Outcome | None = None) -> None:
        """Call it periodically, and with the job's `outcome` before any result is written."""
        identity, saved_step = self._client.run_identity, self._client.saved_step
        if identity and identity.is_tentative:
            if identity.history_id != self._tentative_history_id:
                self._tentative_history_id = identity.history_id
                self._update_earlier_files(identity)
        elif identity and identity.history_id:
            if not self._is_accepted:
                self._accept_run(identity)
            history_id = None if saved_step is None else identity.history_id
            if not self._is_accepted or history_id != self._traced_history_id:
                self._write_traces(identity, history_id)
            self._is_accepted = True
            if saved_step is not None:
                self._launch.earlier_logs.check_saved_step(saved_step)
            if self._launch.is_collector and saved_step != self._witnessed_step:
                self._record_server_count(saved_step)
            if (
                self._results
                and self._collected.unchecked_id
                and (record := self._best.poll_record())
            ):
                self._collected.check_branch(record)
                self._best.remove_copy_of_other_branch(record)
        if self._results and self.may_change_results(outcome):
            if self._results.is_preserved:
                self._start_monitor()
            self._collected.follow_saved_step(saved_step or 0)
            self._best.follow_record()

    def may_change_results(self, outcome: Outcome | None) -> bool:
        """Return whether the launch may write the model, the best checkpoint and the verdict."""
        exit_code = outcome.exit_code if outcome else None
        if self._has_changed_run() or exit_code in EXPORTING_EXIT_CODES:
            return True
        is_refused = exit_code == ExitCode.INVALID_INPUT
        return self._is_accepted and not (is_refused or self._launch.request.is_logged_as_finished)

    def end_launch(self, outcome: Outcome) -> None:
        """Call it after the monitor has stopped."""
        results, client = self._results, self._client
        if results is None:
            return
        # After a provisional outcome, the other hosts wait for a coordinator's host to return.
        ending = client.job_outcome
        has_ended = client.result or (ending and ending.exit_code not in EXPORTING_EXIT_CODES)
        if client.run_identity and has_ended:
            results.record_end(client.run_identity.launch_id)
        has_checkpoint = self._launch.request.logged_saved_step is not None
        is_refused = has_checkpoint and outcome.exit_code == ExitCode.INVALID_INPUT
        is_refused |= has_checkpoint and self._tentative_history_id is not None
        if results.is_preserved or (is_refused and not self._has_changed_run()):
            results.restore_results()

    def _has_changed_run(self) -> bool:
        launch, client = self._launch, self._client
        if launch.faults.time_origin is not None:
            return self._is_accepted
        step = max(client.step or 0, client.saved_step or 0)
        is_new_run = self._results is None or not self._results.has_run
        return self._is_accepted and (is_new_run or step > (launch.request.logged_saved_step or 0))

    def _record_server_count(self, saved_step: int | None) -> None:
        launch, self._witnessed_step = self._launch, saved_step
        configured_count = launch.connection.config.cluster.get_server_count()
        record_server_count(launch.output_directory, configured_count, self._client.server_count)

    def _accept_run(self, identity: RunIdentity) -> None:
        launch = self._launch
        launch.host_directory.write_owners(launch.output_directory)
        self._update_earlier_files(identity)
        if self._results and launch.request.would_discard_run(identity.restart_id):
            print_error("--restart: joined the run that an earlier --restart has begun")

    def _update_earlier_files(self, identity: RunIdentity) -> None:
        launch = self._launch
        host_run = launch.request.host_run
        launch.earlier_logs.follow_run(
            identity, host_run.description.history_ids if host_run else ()
        )
        if self._results and self._results.follow_run(identity, launch.request.history_ids):
            self._best.forget_score()
            self._collected.step = self._collected.unchecked_id = None

    def _write_traces(self, identity: RunIdentity, history_id: str | None) -> None:
        """A trace names only a run that has a checkpoint, since another one's id may change."""
        launch, self._traced_history_id = self._launch, history_id
        directories = [launch.host_directory.path]
        directories += [self._results.trace_directory] if self._results else []
        output_directory = format_path(launch.output_directory.resolve())
        for directory in directories:
            is_current = read_trace(directory).history_id == identity.history_id
            saved_id = identity.history_id if is_current else history_id
            update_trace(directory, output_directory=output_directory, history_id=saved_id)
