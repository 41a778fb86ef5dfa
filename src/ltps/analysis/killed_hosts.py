"""Finds the launchers that were killed, which cannot log that themselves."""

from collections import defaultdict

from ltps.analysis.incidents import Incident
from ltps.analysis.node_summaries import ProcessSummary
from ltps.analysis.summary import JobSummary

MIN_SILENCE_S = 15.0
"""A live process logs every few seconds, but its log is shipped with a delay."""


def find_killed_hosts(summary: JobSummary, is_alive: bool) -> list[Incident]:
    """Return an incident for each time that all logs of a host ended without an outcome."""
    host_processes = defaultdict(list)
    for process in summary.processes.values():
        if process.started:
            host_processes[process.started.host].append(process)
    newest_time = max((process.header.time for process in summary.processes.values()), default=0)
    incidents = []
    for host, processes in sorted(host_processes.items()):
        launches = _group_launches(processes)
        for launch in launches:
            last_header = max((process.header for process in launch), key=lambda h: h.time)
            has_ended = (
                launch is not launches[-1]
                or launch[0].is_from_earlier_run
                or last_header.time < newest_time - MIN_SILENCE_S
                or not (is_alive or summary.ended)
            )
            has_outcome = any(
                launch[0].start_time <= time <= last_header.time for time, _ in summary.outcomes
            )
            has_exited = last_header.is_end_of_log or last_header.event == "process_stopped"
            if has_ended and not has_outcome and not has_exited and len(launch) > 1:
                description = f"the launcher on {host} was killed, or its host failed"
                incidents.append(Incident(last_header.time, description))
    return incidents


def _group_launches(processes: list[ProcessSummary]) -> list[list[ProcessSummary]]:
    """Group one host's processes by overlapping lifetimes."""
    launches: list[list[ProcessSummary]] = []
    end_time = 0.0
    for process in sorted(processes, key=lambda process: process.start_time):
        if not launches or process.start_time > end_time:
            launches.append([])
        launches[-1].append(process)
        end_time = max(end_time, process.header.time)
    return launches
