"""The outcomes of a run's launches, as one part of the job summary."""

import bisect
from typing import Any

import msgspec

from ltps.analysis.incidents import Incident
from ltps.analysis.metric_summary import MetricSummary
from ltps.exchange.assignment import EXPORTING_EXIT_CODES, ExitCode
from ltps.logs.control_events import GenerationStarted, JobEnded, JobStarted, OutcomeConfirmed

MAX_INCIDENT_COUNT = 1000


class LeaderSummary(msgspec.Struct):
    """Of one coordinator process."""

    start_time: float = 0.0
    """Of its newest `job_started`."""
    generation: int | None = None
    """The newest that it has started, or saved a checkpoint of."""
    has_ended_job: bool = False
    """Whether a `job_ended` has followed its newest `job_started`."""
    saved_step: int | None = None
    """Of its newest `job_ended`."""
    inherited_outcome_time: float | None = None
    """When it confirmed an outcome that an earlier leader had announced."""


class LaunchSummary(MetricSummary, msgspec.Struct):
    config: dict[str, Any] = {}
    ended: JobEnded | None = None
    outcomes: list[tuple[float, int]] = []
    """The time and the exit code of each launch's end."""
    model_step: int | None = None
    """Of the model that the last launch has written."""
    incidents: list[Incident] = []
    incident_count: int = 0
    restore_steps: list[int] = []
    before_launch: tuple[dict[str, Any], float, int] | None = None
    """The config, the time and the number of restores at the latest `job_started`."""
    start_time: float = 0.0
    """Of the newest `job_started`. Logs of earlier leaders may arrive after it."""
    first_generation: tuple[int, int] | None = None
    """The number and the first step of the first generation since `start_time`."""
    leaders: dict[str, LeaderSummary] = {}
    """By incarnation."""

    def get_leader(self, incarnation: str) -> LeaderSummary:
        return self.leaders.setdefault(incarnation, LeaderSummary())

    def list_launch_outcomes(self) -> list[tuple[float, int]]:
        """Return `outcomes`, without those that a standby has only confirmed again."""
        leaders = self.leaders.values()
        standbys = {item.inherited_outcome_time: item for item in leaders}
        outcomes: list[tuple[float, int]] = []
        for time, exit_code in sorted(self.outcomes):
            is_repeated = (
                time in standbys
                and outcomes
                and outcomes[-1][1] == exit_code
                and all(
                    item is standbys[time] or not outcomes[-1][0] < item.start_time < time
                    for item in leaders
                )
            )
            if not is_repeated:
                outcomes.append((time, exit_code))
        return outcomes

    def add_incident(
        self, time: float, description: str, generation: int | None = None, is_rewind: bool = False
    ) -> None:
        self.incident_count += 1
        self.incidents.append(Incident(time, description, generation, is_rewind=is_rewind))
        del self.incidents[:-MAX_INCIDENT_COUNT]

    def add_start(self, event: JobStarted, time: float, leader: LeaderSummary) -> None:
        leader.start_time, leader.has_ended_job = time, False
        if time < self.start_time:
            return
        self.start_time, self.first_generation = time, None
        self.before_launch = (self.config or event.config, time, len(self.restore_steps))
        self.config, self.ended = event.config, None

    def add_generation(self, event: GenerationStarted, time: float, leader: LeaderSummary) -> None:
        leader.generation = event.generation
        if max(time, leader.start_time) >= self.start_time and self.first_generation is None:
            self.first_generation = event.generation, event.first_step

    def add_end(self, event: JobEnded, time: float, leader: LeaderSummary) -> None:
        leader.has_ended_job, leader.saved_step = True, event.saved_step
        saved_step = None if event.refusal else event.saved_step
        self._add_outcome(event, self._correct_time(time, saved_step, leader))

    def _correct_time(self, time: float, saved_step: int | None, leader: LeaderSummary) -> float:
        """Return at least `start_time` for the outcome of a successor whose clock is behind.

        Only the current launch can have saved a step after the one from which it started.
        """
        time = max(time, leader.start_time)  # Its own clock may have been set back.
        if self.first_generation is None or (self.ended and not self.ended.is_provisional):
            return time
        generation, first_step = self.first_generation
        is_abandoned = leader.generation is not None and leader.generation < generation
        is_successor = (saved_step or 0) > first_step and not is_abandoned
        return max(time, self.start_time) if is_successor else time

    def _add_outcome(self, event: JobEnded, time: float) -> None:
        if event.is_provisional and self.ended and self.outcomes and time < self.outcomes[-1][0]:
            return  # A standby has confirmed it, and its log was read first.
        if not event.is_provisional:
            is_unchanged = event.refusal or event.is_repeated
            exit_code = ExitCode.INVALID_INPUT if is_unchanged else event.exit_code
            bisect.insort(self.outcomes, (time, exit_code))
        if time < self.start_time:
            return
        self.ended = event
        if event.refusal and self.before_launch:  # The launch has not changed the run.
            self.config, start_time, restore_count = self.before_launch
            self.incidents = [item for item in self.incidents if item.time < start_time]
            del self.restore_steps[restore_count:]

    def is_of_ended_launch(self, first_time: float, last_time: float) -> bool:
        """Return whether a process with this lifetime belongs to a launch before the current."""
        is_earlier = last_time < self.start_time and not (self.ended and self.ended.refusal)
        return is_earlier and any(first_time < time < self.start_time for time, _ in self.outcomes)

    def add_confirmation(self, event: OutcomeConfirmed, time: float, leader: LeaderSummary) -> None:
        """A standby may repeat it, or log it for a lost leader whose last events are missing."""
        saved_step = (leader.saved_step or event.model_step) if self.ended else None
        time = self._correct_time(time, saved_step, leader)
        if not leader.has_ended_job:
            leader.inherited_outcome_time = time
        is_current = self.before_launch is not None and time >= self.before_launch[1]
        if time < self.start_time:
            self._add_outcome(JobEnded(event.exit_code, event.reason, None), time)
        elif self.ended.is_provisional if self.ended else is_current:
            self.model_step = event.model_step
            saved_step = self.ended.saved_step if self.ended else None
            ended = JobEnded(event.exit_code, event.reason, saved_step)
            exit_codes = [code for _, code in self.outcomes if code != ExitCode.INVALID_INPUT]
            is_repeated = self.ended and self.ended.is_repeated and exit_codes[-1:] == [0]
            if is_repeated and event.exit_code in EXPORTING_EXIT_CODES:
                ended = JobEnded(0, f"finished at step {saved_step}", saved_step, is_repeated=True)
            self._add_outcome(ended, time)
