"""Finds the steps that were trained, but are in no log, as after the loss of a host."""

import itertools
from collections import Counter

from ltps.analysis.status import count_batches, count_steps_after_end, count_undone_steps
from ltps.analysis.summary import JobSummary
from ltps.analysis.text import format_names


def _count_steps_without_worker(summary: JobSummary, index: int) -> int:
    """Return the model's steps that a launch with fewer workers trained."""
    sizes = [size for _, size in sorted(summary.generation_sizes.items())]
    return sum(
        following.first_step - size.first_step
        for size, following in itertools.pairwise(sizes)
        if size.worker_count is not None and size.worker_count <= index
    )


def _count_steps_without_shard(summary: JobSummary, index: int) -> int:
    """Return the steps that a launch with fewer shards closed, including recomputed ones."""
    return sum(
        span.stop_step - span.first_step
        for generation, span in summary.step_history.generations.items()
        if (size := summary.generation_sizes.get(generation)) and size.shard_count <= index
    )


def _find_unlogged_workers(summary: JobSummary) -> set[int]:
    """Return those without any logged step in a generation that has steps."""
    generations = summary.step_history.generations.keys()
    return {
        index
        for index, partition in summary.data.partitions.items()
        if generations - {generation for generation, *_ in partition.list_pushes()}
    }


def describe_missing_steps(summary: JobSummary, max_fraction: float) -> str | None:
    """Name the workers and shards of whose steps more than `max_fraction` are missing."""
    processes = sorted(summary.processes.values(), key=lambda item: (item.generation, item.step))
    last_processes = {process.header.node: process for process in processes}
    damaged_nodes = {process.header.node for process in processes if not process.is_complete}
    unlogged_workers = _find_unlogged_workers(summary)
    offset = -summary.get_initial_step()
    logged_counts = Counter(
        {item.partition: item.trained_count + item.skipped_count for item in count_batches(summary)}
    )
    for index, item in summary.data.partitions.items():
        empty_count = item.count_steps_without_batch(item.absences, {}, len(logged_counts))
        logged_counts[index] += item.idle_steps.count + empty_count
    fractions = {}
    for index in range(summary.get_setting("cluster", "worker_count") or 0):
        last = last_processes.get(name := f"worker:{index}")
        if last is None or name in damaged_nodes or index in unlogged_workers:
            if last and last.is_flushed:
                step_count = offset + last.step + 1
            else:  # A successor without a batch logs no step, only the end of its data.
                step_count = offset + summary.get_step() - count_steps_after_end(summary, index)
            step_count -= _count_steps_without_worker(summary, index)
            fractions[name] = 1 - logged_counts[index] / step_count if step_count > 0 else 0
    has_damaged_server = any(name.startswith("server") for name in damaged_nodes)
    has_damaged_server |= (
        not summary.step_history.generations.keys() <= summary.generation_sizes.keys()
    )
    rollback_count = max(len(summary.step_history.generations) - 1, 0)
    total_count = offset + summary.get_step() + count_undone_steps(summary)
    for index in range(summary.get_setting("cluster", "shard_count") or 0):
        shard = summary.shards.get(index)
        step_count = total_count - _count_steps_without_shard(summary, index)
        if step_count > 0 and (shard is None or has_damaged_server):
            # A rollback may have undone a step that only the other shards had closed.
            logged_count = shard.closed_step_count + rollback_count if shard else 0
            fractions[f"shard {index}"] = 1 - logged_count / step_count
    if not (names := [name for name, fraction in fractions.items() if fraction > max_fraction]):
        return None
    return (
        f"the logs lack up to {max(fractions.values()):.1%} of the steps of {format_names(names)}, "
        "whose host or log disk failed: any loss in those steps is unknown"
    )
