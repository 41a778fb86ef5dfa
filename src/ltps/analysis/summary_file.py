"""Saving and loading the summary in the output directory."""

from pathlib import Path

import msgspec

from ltps.analysis.data_coverage import PartitionCounts
from ltps.analysis.records import parse_node_index, require_logs
from ltps.analysis.summary import JobSummary
from ltps.logs.event_log import list_all_logs, read_events

SUMMARY_FILE_NAME = "summary.msgpack"


def replace_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically for concurrent readers, without fsync."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.write_bytes(content)
    temporary_path.replace(path)


def save_summary(summary: JobSummary, output_directory: Path) -> None:
    replace_file(output_directory / SUMMARY_FILE_NAME, msgspec.msgpack.encode(summary))


def read_saved_summary(output_directory: Path) -> JobSummary:
    """Return the saved summary, or an empty one if it is unreadable or all its logs are gone."""
    try:
        content = (output_directory / SUMMARY_FILE_NAME).read_bytes()
        summary = msgspec.msgpack.decode(content, type=JobSummary)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return JobSummary()
    incarnations = (name.partition("-")[2] for name in list_all_logs(output_directory))
    if summary.processes.keys().isdisjoint(incarnations):
        return JobSummary()  # Moving the logs away abandons the steps that they name.
    if not summary.data.partitions:
        _derive_partition_counts(summary)
    return summary


def _derive_partition_counts(summary: JobSummary) -> None:
    """A summary of the first release has only the workers' pushed and skipped steps."""
    sites = {process.header.node: process.header.site for process in summary.processes.values()}
    for worker, (skipped, total) in summary.delivery.worker_steps.get_totals().items():
        counts = PartitionCounts(sites[worker], int(total - skipped), int(skipped))
        summary.data.partitions[parse_node_index(worker)] = counts


def load_summary(output_directory: Path) -> JobSummary:
    """Return the saved summary, updated with all later events."""
    require_logs(output_directory)
    summary = read_saved_summary(output_directory)
    for record in read_events(output_directory, after=summary.get_positions()):
        summary.observe(record)
    summary.count_slow_steps()
    return summary
