"""The main functions of forked processes."""

import functools
import hmac
import os
import shutil
import socket
import threading
import time
import traceback
from concurrent.futures import Future, wait
from pathlib import Path

from ltps.checkpoint.discovery import COLLECTED_STORE_NAME
from ltps.checkpoint.evaluated_checkpoint import Checkpoint, set_current_checkpoint
from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import CheckpointError
from ltps.checkpoint.score import Score, write_score
from ltps.checkpoint.store import CheckpointStore, StoreReader
from ltps.config.loading import ConfigError
from ltps.control.relay_paths import ProbingRelayNode
from ltps.coordinator.metadata import MetadataAccessError, MetadataError, MetadataStore
from ltps.coordinator.metadata_sqlite import SqliteMetadataStore
from ltps.coordinator.node import Coordinator
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.launcher import runtime
from ltps.launcher.connection import Connection
from ltps.launcher.directories import MODEL_FILE_NAME
from ltps.launcher.evaluations import SCORE_WRITE_EXIT_CODE
from ltps.launcher.launch import Launch
from ltps.launcher.model_export import export_from_servers, export_from_stores
from ltps.launcher.node_process import NodeProcess, ProcessEvents
from ltps.launcher.output import print_error, print_in_background
from ltps.launcher.process_messages import (
    MAX_MESSAGE_BYTES,
    ExceptionRaised,
    JobStopRequested,
    OutcomeReached,
    ProcessSpec,
    RestartRequested,
    ScriptCompleted,
    TrainingFinished,
)
from ltps.launcher.scripts import (
    describe_exception,
    finalize_script,
    release_resources,
    run_script,
    set_rank_variables,
)
from ltps.logs.training_events import ScriptFailed
from ltps.server.node import ServerNode
from ltps.worker.child_processes import StopSignalMonitor
from ltps.worker.client import JobEndedError, WorkerClient, set_current_client
from ltps.worker.node import WorkerNode

SCRIPT_EXIT_TIMEOUT_S = 3.0
"""How long a script may keep running after an eviction or an unfinished job's end."""
PREEMPTION_TIMEOUT_S = 30.0
"""How long an exception after a stop signal waits for the end of the job."""
EVALUATION_NICENESS = 10


class ProcessMain:
    def __init__(self, launch: Launch, spec: ProcessSpec) -> None:
        self._launch = launch
        self._spec = spec
        self._config = launch.connection.config
        self._directory = Path(spec.data_directory)
        self._events = ProcessEvents(launch, spec)

    def run(self) -> int:
        """Run the process and return its exit code."""
        runtime.configure_allocator()
        if not self._launch.is_whole_cluster:
            heap_sizes_mib = {"relay": 24 * self._launch.worker_count, "server": 64, "worker": 96}
            runtime.reserve_heap(heap_sizes_mib.get(self._spec.role, 0))
            if self._spec.role == "server" and self._launch.server_count <= 4:
                runtime.start_heap_population()
        niceness = runtime.compute_niceness(self._launch.worker_count + self._launch.server_count)
        os.nice({"worker": niceness, "server": niceness // 2}.get(self._spec.role, 0))
        run_role = {
            "coordinator": self._run_coordinator,
            "server": self._run_server,
            "worker": self._run_worker,
            "relay": self._run_relay,
            "evaluation": self._run_evaluation,
        }[self._spec.role]
        try:
            return self._report_outcome(run_role())
        except Exception as error:
            return self._report_crash(error)

    def _report_outcome(self, outcome: Outcome) -> int:
        self._launch.reports.send_report(OutcomeReached(self._spec.name, outcome))
        self._events.close()  # It may block on the disk; the launcher then kills this process.
        return outcome.exit_code

    def _report_crash(self, error: Exception) -> int:
        self._events.flush()
        self._report_exception(error)
        return ExitCode.FAILED

    def _report_exception(self, error: BaseException) -> str:
        """Send the traceback to the launcher, and return it."""
        data = "".join(traceback.format_exception(error)).encode(errors="replace")
        text = data[-MAX_MESSAGE_BYTES // 2 :].decode(errors="ignore")
        self._launch.reports.send_report(ExceptionRaised(self._spec.name, text))
        return text

    def _run_coordinator(self) -> Outcome:
        process = NodeProcess(self._launch, self._spec, self._events)
        try:
            metadata = _open_metadata(self._launch.connection, self._spec)
        except MetadataAccessError as error:
            return Outcome(ExitCode.INVALID_INPUT, str(error))
        node = Coordinator(process.context, metadata, self._launch.request)
        print_once = functools.cache(print_error)

        def get_outcome() -> Outcome | None:
            if node.metadata_error:
                print_once(f"warning: the metadata store failed: {node.metadata_error}")
            return node.outcome

        with print_in_background():
            return process.run_node(node, get_outcome)

    def _run_server(self) -> Outcome:
        process = NodeProcess(self._launch, self._spec, self._events)
        store, *extra_stores = (
            CheckpointStore(LocalFileSystem(), Path(directory))
            for directory in (self._spec.data_directory, *self._spec.extra_store_directories)
        )
        collected = None
        if self._launch.coordinator_address and self._spec.local_index == 0:
            path = self._launch.output_directory / COLLECTED_STORE_NAME
            collected = StoreReader(LocalFileSystem(), path)
        node = ServerNode(process.context, store, extra_stores, collected, has_witnesses=True)
        node.host_run = self._launch.request.host_run
        return process.run_node(node, lambda: node.outcome)

    def _run_relay(self) -> Outcome:
        runtime.retain_freed_memory()
        process = NodeProcess(self._launch, self._spec, self._events)
        node = ProbingRelayNode(process.context, process.loop.address)
        if network := process.host_network:
            network.on_connect, network.on_exit = node.add_worker, node.remove_worker
        return process.run_node(node, lambda: node.outcome)

    def _run_worker(self) -> Outcome:
        process = NodeProcess(self._launch, self._spec, self._events)
        node = WorkerNode(process.context)
        node.control.host_run = self._launch.request.host_run
        node.control.source_digests = self._launch.sources.compute_digests()
        if process.host_network:
            process.host_network.on_exit = lambda _: node.control.leave_job("its relay has exited")
        client = WorkerClient(node, process.loop)
        client.on_finished = lambda: self._launch.reports.send_report(
            TrainingFinished(self._spec.name, client.wait_for_identity().index)
        )
        set_current_client(client)
        node_outcome: Future[Outcome] = Future()

        def run_loop() -> None:
            try:
                outcome = process.run_node(
                    node,
                    lambda: node.outcome if node.is_closed else None,
                    has_job_ended=lambda: node.control.job_outcome is not None,
                )
            except Exception as error:
                os._exit(self._report_crash(error))
            node_outcome.set_result(outcome)
            if outcome.exit_code != ExitCode.FINISHED:
                time.sleep(SCRIPT_EXIT_TIMEOUT_S)
                os._exit(self._report_outcome(outcome))

        threading.Thread(target=run_loop, name="event-loop", daemon=True).start()
        signals = StopSignalMonitor()
        error = self._run_training_script(client)
        if client.is_restarting and not node.outcome:
            release_resources()  # Its threads and exit handlers are for the end of the script.
            return Outcome(ExitCode.EVICTED, client.restart_reason)
        if client.is_restarting:
            error = None
        is_completed = error is None
        if node.control.is_retaining_shards:
            client.release_shards()
        # A scheduler's signal also ends the script's subprocesses; the launcher stops the job.
        is_preempted = isinstance(error, Exception) and signals.is_end_suspect()
        if is_preempted and not node.outcome and wait([node_outcome], PREEMPTION_TIMEOUT_S).done:
            error = None
        if isinstance(error, JobEndedError) or (error is None and node.outcome):
            outcome = node_outcome.result()
        elif error and node.control.is_successor:  # The worker that it was to succeed continues.
            outcome = Outcome(ExitCode.EVICTED, f"its script raised {describe_exception(error)}")
        elif is_preempted and node.control.job_outcome is None:
            outcome = Outcome(ExitCode.EVICTED, "the script failed after a stop signal")
        elif isinstance(error, ConfigError):  # No restart helps, and the checkpoint must remain.
            client.fail(ExitCode.INVALID_INPUT, f"{client.wait_for_identity().name}: {error}")
            outcome = node_outcome.result()
        else:
            identity = node.control.identity
            name = f"{identity.name if identity else 'a worker'} on {socket.gethostname()}"
            outcome = self._describe_script_failure(name, error)
            restart_count, limit = self._spec.restart_count + 1, self._config.job.max_restart_count
            if error and restart_count <= limit and node.control.job_outcome is None:
                self._launch.reports.send_report(RestartRequested(self._spec.name))
                reason = (
                    f"{outcome.reason}; restart {restart_count} of job.max_restart_count={limit}"
                )
                print_error(f"warning: {reason}")
                release_resources()
                return Outcome(ExitCode.EVICTED, reason)
            client.fail(outcome.exit_code, outcome.reason)
            wait([node_outcome], self._config.cluster.stall_timeout_s)
        finalize_script()
        if is_completed:
            self._launch.reports.send_report(ScriptCompleted(self._spec.name))
        return outcome

    def _run_training_script(self, client: WorkerClient) -> BaseException | None:
        try:
            index = client.wait_for_identity().index
        except JobEndedError as end:
            return end
        launch, config = self._launch, self._config
        set_rank_variables(
            index, config.cluster.worker_count, self._spec.local_index, launch.worker_count
        )
        return run_script(launch.sources, config.job.arguments)

    def _describe_script_failure(self, name: str, error: BaseException | None) -> Outcome:
        if error is None:
            return Outcome(ExitCode.FAILED, f"the script of {name} exited before training finished")
        text = None if isinstance(error, SystemExit) else self._report_exception(error)
        reason = f"{name} raised {describe_exception(error)}"
        self._events.emit(ScriptFailed(reason, text))
        return Outcome(ExitCode.FAILED, reason)

    def _run_evaluation(self) -> Outcome:
        launch, job = self._launch, self._config.job
        if launch.evaluation_sources is None:
            raise ValueError("job.evaluation_script is not set")
        step, path = self._spec.exported_step, launch.pending_model_path
        if step is None:
            os.nice(EVALUATION_NICENESS)
            shutil.rmtree(self._directory, ignore_errors=True)
            path = self._directory / MODEL_FILE_NAME
            try:
                if launch.is_whole_cluster:
                    step = export_from_stores([launch.store_root], path)
                else:
                    step = export_from_servers(launch.connection, path)
            except (CheckpointError, OSError) as export_error:
                return Outcome(ExitCode.FAILED, f"cannot export for evaluation: {export_error}")

        write_errors: list[OSError] = []

        def report_metrics(metrics: dict[str, float]) -> None:
            try:
                write_score(self._directory, Score.from_values(step, metrics))
            except OSError as write_error:
                write_errors.append(write_error)

        report_metrics({})
        set_current_checkpoint(
            Checkpoint(
                step, path, self._config, self._events, {}, self._request_finish, report_metrics
            )
        )
        error = run_script(launch.evaluation_sources, job.arguments)
        finalize_script()
        if error:
            return self._describe_script_failure("job.evaluation_script", error)
        if write_errors and self._config.checkpoint.best_metric:
            reason = f"cannot write the score to {self._directory}: {write_errors[0]}"
            return Outcome(SCORE_WRITE_EXIT_CODE, reason)
        return Outcome(ExitCode.FINISHED, f"evaluated step {step}")

    def _request_finish(self, reason: str) -> None:
        self._launch.reports.send_report(JobStopRequested(self._spec.name, reason))


def _open_metadata(connection: Connection, spec: ProcessSpec) -> MetadataStore:
    config, directory = connection.config.metadata, Path(spec.data_directory)
    if not config.etcd_endpoints:
        return SqliteMetadataStore(directory / "metadata.sqlite")
    from ltps.coordinator.metadata_etcd import EtcdMetadataStore
    from ltps.coordinator.metadata_etcd_client import EtcdFiles

    job_id = hmac.digest(connection.secret, b"etcd prefix", "sha256")[:8].hex()
    files = EtcdFiles(
        config.etcd_ca_file,
        config.etcd_certificate_file,
        config.etcd_key_file,
        config.etcd_password_file,
    )
    store = EtcdMetadataStore(
        config.etcd_endpoints,
        f"{config.etcd_prefix}/{job_id}",
        # Two consecutive requests must fit into the lease, which lasts one failure timeout.
        timeout_s=max(1.0, connection.config.cluster.failure_timeout_s / 2),
        files=files,
        report_warning=functools.cache(lambda text: print_error(f"warning: {text}")),
    )
    try:
        store.check_access()
    except MetadataAccessError:
        raise
    except MetadataError:
        pass  # An outage may end within cluster.stall_timeout_s.
    return store
