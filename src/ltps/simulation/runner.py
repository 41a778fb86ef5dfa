"""Runs one scenario to its end and collects the violations."""

import math
import random
import re
import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from ltps.analysis.verification import VerificationResult, Verifier
from ltps.control.clock import get_pre_stall_timeout
from ltps.coordinator.generation import MOVE_REASON
from ltps.coordinator.partial_batches import PARTIAL_BATCH_REASON
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.link.transport.faults import FaultInjector
from ltps.link.transport.faults_file import FaultFile
from ltps.logs.base import Event
from ltps.logs.control_events import GenerationStarted, JobEnded, PartStored, RecoveryBlocked
from ltps.logs.exchange_events import StepClosed, WorkerDropped, WorkerStep
from ltps.simulation.cluster import Cluster
from ltps.simulation.fault_schedule import FaultSchedule
from ltps.simulation.network import SimulatedNetwork
from ltps.simulation.oracle import Oracle
from ltps.simulation.process import Environment, SimulatedProcess
from ltps.simulation.scenario import Fault, Scenario
from ltps.simulation.scheduler import Scheduler
from ltps.simulation.workload import CountingWorkload

MAX_VIOLATION_COUNT = 20
PROGRESS_TIMEOUT_COUNT = 45
"""In failure timeouts: how long a job may go without a new step once the faults have ended."""
EXIT_TIMEOUT_COUNT = 8
RECOVERY_TIMEOUT_COUNT = 2
DETECTION_TIMEOUT_COUNT = 4
"""In failure timeouts: how long after its end a fault can still affect a new generation."""
STEP_NEUTRAL_FAULT_KINDS = ("clock_step", "full_disk", "metadata_outage", "metadata_loss")


@dataclass(frozen=True)
class SimulationResult:
    outcome: Outcome | None
    """The job's outcome, or None if it did not end."""
    violations: list[str]
    """Those of the oracle and of `verification`."""
    oracle_violations: list[str]
    verification: VerificationResult
    """What `ltps verify` concludes from the records."""
    records: list[dict[str, Any]]
    injected_faults: list[Fault]
    counts: Counter[str]
    """The counters of the oracle and of the fault layer."""
    duration_s: float

    def get_records(self, tag: str, **fields: Any) -> list[dict[str, Any]]:
        """Return the events with `tag` and the given field values."""
        expected = {"event": tag, **fields}.items()
        return [record for record in self.records if expected <= record.items()]


class Simulation:
    """To script a run, alternate `run_until_version` and `faults.inject_fault`, then `run`."""

    def __init__(
        self,
        scenario: Scenario,
        keeps_records: bool = True,
        write_trace: Callable[[str], None] | None = None,
    ) -> None:
        self.scenario = scenario
        self.scheduler = Scheduler()
        self.records: list[dict[str, Any]] = []
        self.outcome: Outcome | None = None
        self.highest_version = 0
        self._progress_time = 0.0
        self._drop_time = 0.0
        self._generation_time = -math.inf
        self._store_wait_end_time = -math.inf
        self._final_saved_step = 0
        self._keeps_records = keeps_records
        self._write_trace = write_trace
        self._violations: list[str] = []
        self._verifier = Verifier()
        workload = CountingWorkload(scenario.config, scenario.workload)
        self.oracle = Oracle(scenario.config, workload, self._report_violation)
        injector = FaultInjector(FaultFile(seed=scenario.seed, rule=scenario.rules))
        self.network = SimulatedNetwork(self.scheduler, injector, scenario.inter_site_delay_s)
        self.network.inter_site_mtu = scenario.inter_site_mtu or scenario.config.transport.mtu
        environment = Environment(
            scenario.config,
            self.scheduler,
            self.network,
            random.Random(scenario.seed),
            scenario.receive_capacity,
            scenario.task_duration_s,
            self._observe_event,
            self.oracle.observe_process,
        )
        self.cluster = Cluster(scenario, environment, self.oracle)
        self.faults = FaultSchedule(scenario, environment, self.cluster, self._record_fault_change)
        self.cluster.launch_job()
        if scenario.has_start_up_faults:
            self.faults.schedule_next_fault()

    def run(self) -> SimulationResult:
        """Run until the job ends. A job that SIGTERM ends is launched again."""
        try:
            while (outcome := self._run_launch()) and outcome.exit_code == ExitCode.TERMINATED:
                self.outcome, self._progress_time = None, self.scheduler.now
                self.cluster.launch_job()
        except Exception as error:
            self._report_violation(f"a node raised {error!r}\n{traceback.format_exc()}")
        verification = self._verifier.finish()
        log_violations = verification.violations
        if not self.scenario.meets_network_assumptions():
            # The logs of a short run cannot distinguish 12% loss from 10%.
            misses = list(filter(self._is_short_miss, log_violations))
            self.oracle.counts["unattributed_miss_runs"] = bool(misses)
            log_violations = [item for item in log_violations if item not in misses]
        return SimulationResult(
            self.outcome,
            self._violations + log_violations,
            self._violations,
            verification,
            self.records,
            self.faults.injected_faults,
            self.oracle.counts + self.network.faults.counts,
            self.scheduler.now,
        )

    def _is_short_miss(self, violation: str) -> bool:
        """Return whether a step took at most one failure timeout longer than its deadline."""
        match = re.search(r"took (\d+) ms .*step_deadline_ms = ([\d.]+)", violation)
        timeout_ms = 1000 * self.scenario.config.cluster.failure_timeout_s
        return match is not None and float(match[1]) - float(match[2]) <= timeout_ms

    def run_until_version(self, version: float) -> None:
        """Run until some shard reaches `version`, the job ends, or it stops making progress."""
        failure_timeout_s = self.scenario.config.cluster.failure_timeout_s
        timeout_s = PROGRESS_TIMEOUT_COUNT * failure_timeout_s
        while not self.scheduler.run_until(
            lambda: self.outcome is not None or self.highest_version >= version, failure_timeout_s
        ):
            if self.scheduler.now - max(self._progress_time, self._store_wait_end_time) > timeout_s:
                self._report_violation(
                    f"no progress beyond step {self.highest_version} for {timeout_s:g} s"
                )
                return

    def _run_launch(self) -> Outcome | None:
        scheduler, slots = self.scheduler, self.cluster.slots
        failure_timeout_s = self.scenario.config.cluster.failure_timeout_s
        self.run_until_version(math.inf)
        if (outcome := self.outcome) is None:
            return None
        is_healthy = (
            scheduler.now > self.faults.end_time + RECOVERY_TIMEOUT_COUNT * failure_timeout_s
        )
        # The launcher ends standby coordinators and relays.
        processes = [slot.process for slot in slots if slot.process and slot.role != "relay"]
        running = [process for process in processes if not process.is_standby]
        scheduler.run_until(
            lambda: not any(process.is_alive for process in running),
            EXIT_TIMEOUT_COUNT * failure_timeout_s,
        )
        self._wait_for_unregistered_launchers(running)
        if is_healthy and (names := [process.name for process in running if process.is_alive]):
            self._report_violation(f"{names} did not exit after the job ended")
        if outcome.exit_code == ExitCode.FINISHED:
            self.oracle.check_finished_job(self._final_saved_step, has_all_workers=is_healthy)
        elif not self._is_expected_stop(outcome.exit_code):
            self._report_violation(f"the job ended with {outcome.exit_code.name}: {outcome.reason}")
        return outcome

    def _wait_for_unregistered_launchers(self, processes: list[SimulatedProcess]) -> None:
        """One without children cannot tell an ended job from one that has not started."""
        slots = self.cluster.slots
        hosts = {slot.host for slot in slots if slot.role in ("server", "worker", "coordinator")}
        launchers = [
            slot.process
            for slot in slots
            if slot.host not in hosts and slot.process and not slot.process.endpoint.identity
        ]
        if launchers and set(launchers) == {item for item in processes if item.is_alive}:
            self.scheduler.run_until(
                lambda: not any(process.is_alive for process in launchers),
                self.scenario.config.cluster.stall_timeout_s,
            )

    def _is_expected_stop(self, exit_code: ExitCode) -> bool:
        if exit_code != ExitCode.CHECKPOINT_LOST:
            return exit_code == ExitCode.TERMINATED
        disks = [slot.disk for slot in self.cluster.select_slots("server")]
        damaged_count = len(self.faults.damaged_disks.intersection(disks))
        return damaged_count == len(disks) or (
            damaged_count >= 2 and self.oracle.checkpoints.is_newest_destroyed(disks)
        )

    def _observe_event(
        self, process: SimulatedProcess, event: Event, record: dict[str, Any]
    ) -> None:
        if self._write_trace:
            self._log_line(f"{process.name} {process.peer_id[:2].hex()} {event}")
        if self._keeps_records:
            self.records.append(record)
        self._verifier.observe(record)
        self.oracle.observe_event(process, event)
        self.faults.observe_event(record["event"])
        if isinstance(event, WorkerStep) or (
            isinstance(event, StepClosed) and event.hop == "shard"
        ):
            self._check_deadline(process, event)
        match event:
            case StepClosed(hop="shard") if event.step >= self.highest_version:
                if not self.highest_version:
                    self.network.faults.time_origin = self.scheduler.now
                    if not self.scenario.has_start_up_faults:
                        self.faults.schedule_next_fault()
                self.highest_version, self._progress_time = event.step + 1, self.scheduler.now
                if self.highest_version >= self.oracle.workload.final_step - 1:
                    self.faults.observe_event("last_step")
            case PartStored():
                disk = next(slot.disk for slot in self.cluster.slots if slot.process is process)
                self.oracle.checkpoints.check_stored_part(event, disk)
            case JobEnded():
                self.outcome = self.outcome or Outcome(ExitCode(event.exit_code), event.reason)
                self._final_saved_step = event.saved_step or 0
                self.cluster.record_job_end(process)
            case RecoveryBlocked() if "may hold the newest checkpoint" in event.reason:
                self._allow_wait_for_stores()
            case WorkerDropped():
                self._drop_time = self.scheduler.now
            case GenerationStarted():
                if self.highest_version and not self._may_roll_back(event.reason):
                    self._report_violation(f"no fault so far justifies a rollback: {event.reason}")
                self.oracle.counts["partial_batches"] += event.reason.endswith(PARTIAL_BATCH_REASON)
                self._generation_time = self.scheduler.now
                self._store_wait_end_time = min(self._store_wait_end_time, self.scheduler.now)

    def _allow_wait_for_stores(self) -> None:
        """A cold start waits for a server that never returns, until shortly before a stall."""
        faults, now = self.faults.list_faults_since(math.inf), self.scheduler.now
        slots = (slot for fault in faults for slot in self.cluster.select_slots(fault.target))
        if any(slot.role == "server" for slot in slots):
            self._store_wait_end_time = now + get_pre_stall_timeout(self.scenario.config)

    def _may_roll_back(self, reason: str) -> bool:
        """A lost coordinator causes none by itself, nor does a short outage.

        A lost stateless worker causes one only by a partial batch, or at a staleness bound of 0.
        Faults that ended well before the previous generation started do not count.
        """
        failure_timeout_s = self.scenario.config.cluster.failure_timeout_s
        start_time = self._generation_time - DETECTION_TIMEOUT_COUNT * failure_timeout_s
        faults = self.faults.list_faults_since(start_time)
        outage_s, is_sequential = 0.0, self.scenario.workload.sequential_step is not None
        # A new leader does not know why its predecessor began a recovery.
        is_inherited = reason == "coordinator restart" and self._drop_time > self._generation_time
        config = self.scenario.config
        is_sequential |= config.checkpoint.rewind and not config.sync.staleness_bound
        needs_workers = is_sequential or is_inherited or reason.endswith(PARTIAL_BATCH_REASON)
        roles = ("server", "worker", "relay") if needs_workers else ("server",)
        has_failure = any(item.kind not in ("drain", "clock_step", "full_disk") for item in faults)
        if self._may_have_lost_relay(faults) or (has_failure and reason.endswith(MOVE_REASON)):
            return True
        for fault in faults:
            has_state = any(s.role in roles for s in self.cluster.select_slots(fault.target))
            if fault.kind.endswith("partition") or fault.kind in ("pause", "loss_burst"):
                outage_s += fault.duration_s
            elif fault.kind == "drain" or fault.trigger_event == "server_drained":
                continue
            elif has_state and fault.kind not in STEP_NEUTRAL_FAULT_KINDS:
                return True
        if outage_s and any(
            rule.drop or rule.reorder or rule.corrupt for rule in self.scenario.rules
        ):
            outage_s += failure_timeout_s / 2  # Heartbeats before and after it may be lost.
        return outage_s >= failure_timeout_s or self.scenario.inter_site_mtu is not None

    def _may_have_lost_relay(self, faults: list[Fault]) -> bool:
        """It exits with its last worker. A new leader must assume that of any two on a host."""
        faults = [item for item in faults if item.kind != "drain"]
        slots = {
            slot
            for fault in faults
            if fault.kind not in STEP_NEUTRAL_FAULT_KINDS
            for slot in self.cluster.select_slots(fault.target)
        }
        killed_slots = {
            slot
            for fault in faults
            if fault.kind in ("kill", "power_loss")
            for slot in self.cluster.select_slots(fault.target)
        }
        may_have_new_leader = any(slot.role == "coordinator" for slot in slots)
        for relay in self.cluster.select_slots("relay"):
            workers = {s for s in self.cluster.select_slots("worker") if s.host is relay.host}
            min_count = 2 if may_have_new_leader else len(workers)
            if relay in killed_slots or len(workers & killed_slots) >= min_count:
                return True
        return False

    def _check_deadline(self, process: SimulatedProcess, event: WorkerStep | StepClosed) -> None:
        if (
            (event.interval_ms or 0) > (self.scenario.config.sync.step_deadline_ms or math.inf)
            and self.scenario.meets_deadline_assumptions()
            and all(fault.kind in STEP_NEUTRAL_FAULT_KINDS for fault in self.faults.injected_faults)
        ):
            self._report_violation(
                f"{process.name} missed the deadline of step {event.step}: {event.interval_ms} ms"
            )

    def _record_fault_change(self, description: str) -> None:
        self._progress_time = self.scheduler.now
        self._log_line(description)

    def _report_violation(self, description: str) -> None:
        if len(self._violations) < MAX_VIOLATION_COUNT and description not in self._violations:
            self._violations.append(description)
            self._log_line(f"VIOLATION: {description}")

    def _log_line(self, text: str) -> None:
        if self._write_trace:
            self._write_trace(f"{self.scheduler.now:9.4f} {text}")


def run_scenario(scenario: Scenario) -> SimulationResult:
    return Simulation(scenario).run()
