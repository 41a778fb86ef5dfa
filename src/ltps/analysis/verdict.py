"""Whether a job's training can be trusted."""

from typing import Literal

import msgspec

from ltps.analysis.advice import FAILURE_ACTIONS, describe_finding_action
from ltps.analysis.bias import BiasFinding
from ltps.analysis.data_coverage import describe_uneven_data
from ltps.analysis.deadline_advice import describe_deadline
from ltps.analysis.degraded_links import (
    MAX_SEPARATE_LINK_COUNT,
    DegradedLink,
    describe_degraded_links,
)
from ltps.analysis.delivery import format_link
from ltps.analysis.missing_logs import describe_missing_steps
from ltps.analysis.records import parse_node_index
from ltps.analysis.series import divide_or_zero
from ltps.analysis.status import (
    JobState,
    count_batches,
    count_recomputed_steps,
    count_skipped_batches,
    get_active_degraded_links,
)
from ltps.analysis.summary import JobSummary
from ltps.analysis.text import format_names
from ltps.analysis.verification import VerificationExitCode, VerificationResult
from ltps.checkpoint.score import Score, describe_missed_threshold
from ltps.config.schema import CheckpointSection
from ltps.exchange.assignment import ExitCode
from ltps.logs.unsaved_buffers import parse_unsaved_buffers_step

MAX_HEALTHY_DISCARDED_FRACTION = 0.01
MAX_HARMLESS_DISCARDED_FRACTION = 0.0005
"""Of the whole gradient. One site's share of one shard is about 0.5% of it in a large job."""
MAX_HEALTHY_RECOMPUTED_FRACTION = 0.5
MAX_FINAL_BURST_FRACTION = 0.25
"""Of the training time, for a link that was still above the loss limit when the job finished."""


class Verdict(msgspec.Struct):
    level: Literal["good", "warning", "failed"]
    headline: str
    problems: list[str]
    notes: list[str]
    """Loss bursts, which the loss limit handles without bias."""
    loss_effect: str | None = None
    """Whether the loss that `problems` name harmed the model."""
    title: str = "Good: no sign of biased training"
    recoveries: list[str] = []
    actions: list[str] = []
    """What to change."""


def build_verdict(
    summary: JobSummary,
    state: JobState,
    findings: list[BiasFinding],
    verification: VerificationResult | None,
    best: Score | None,
) -> Verdict:
    links, active_links = summary.degraded_links.values(), get_active_degraded_links(summary)
    if len(active_links) > MAX_SEPARATE_LINK_COUNT:  # The job ended, or is, in a burst.
        active_links = []
    elif state == "finished":
        spans = summary.step_history.generations.values()
        max_burst_s = MAX_FINAL_BURST_FRACTION * sum(s.last_time - s.first_time for s in spans)
        active_links = [link for link in active_links if link.max_duration_s > max_burst_s]
    faulty_links = [link for link in links if link.is_persistent or link in active_links]
    notes = describe_degraded_links(link for link in links if link not in faulty_links)
    cluster_problems = _describe_links(findings, faulty_links) + _list_delays(summary)
    cluster_problems += summary.detours.describe_outages(summary.processes)
    problems = _list_training_problems(summary)
    if state != "failed":
        script_problems = summary.list_script_problems()
        problems += [item for item in script_problems if not _is_superseded(item, best)]
    step = summary.get_step()
    saved = "nothing is" if summary.saved_step is None else f"step {summary.saved_step} is"
    # A script's failure has a traceback as its reason; the last line names the exception.
    reason = summary.ended.reason.strip().rpartition("\n")[2] if summary.ended else ""
    headline = {
        "starting": "Starting",
        "running": f"Running at step {step}; {saved} saved",
        "finished": f"Finished {step} steps; {saved} saved",
        "stopped": f"Stopped early at step {step} ({reason}); {saved} saved",
        "failed": f"Failed at step {step} ({reason}); {saved} saved",
        "interrupted": f"Interrupted at step {step} without a logged outcome; {saved} saved",
    }[state]
    failures = [
        f"promise {promise.number} ({promise.title}) was violated: {promise.violations[0]}"
        for promise in (verification.promises if verification else ())
        if promise.violations
    ]
    config = CheckpointSection.model_construct(**summary.config.get("checkpoint", {}))
    if state in ("finished", "stopped", "failed"):
        problems += _list_selection_problems(summary, config, best)
    if state == "finished":
        failures += filter(None, [describe_missed_threshold(best, config)])
        problems[:0] = filter(None, [_find_missing_training(summary)])
        if summary.ended and summary.ended.is_provisional:
            problems.append("the scripts or the last evaluation are still running")
        elif problem := describe_missing_steps(summary, MAX_HEALTHY_DISCARDED_FRACTION):
            problems.append(problem)
        if summary.model_step not in (None, summary.saved_step):
            headline += f"; the model is the best checkpoint, step {summary.model_step}"
    if skipped_count := count_skipped_batches(summary):
        headline += f"; batches skipped: {skipped_count}"
    if summary.get_setting("sync", "omit_late_workers") and summary.incomplete_steps.count:
        headline += (
            f"; {summary.incomplete_steps.count} steps omitted late workers, so promise 6 does not "
            "cover the model (sync.omit_late_workers = true)"
        )
    if state == "running" and (wait_reason := summary.describe_wait()):
        problems.insert(0, wait_reason)
    if verification and verification.exit_code == VerificationExitCode.INSUFFICIENT_LOGS:
        problems.append("the logs are insufficient to verify the promises")
    verdict = Verdict("good", headline, failures + problems + cluster_problems, notes)
    verdict.actions = _list_actions(summary, state, findings, faulty_links)
    may_be_harmed = bool(problems) or any(item.cause == "slow_worker" for item in findings)
    if not failures and (faulty_links or any(item.cause != "slow_worker" for item in findings)):
        verdict.loss_effect, is_harmless = _describe_harm(summary)
        may_be_harmed |= not is_harmless
    if failures or state in ("failed", "interrupted"):
        verdict.level, verdict.title = "failed", "Failed"
    elif may_be_harmed:
        verdict.level, verdict.title = "warning", "Warning: check the model"
    elif state == "stopped":
        verdict.level, verdict.title = "warning", "Warning: the job stopped before its end"
    elif cluster_problems:
        verdict.level, verdict.title = "warning", "Warning: check the cluster, not the model"
    return verdict


def _describe_links(findings: list[BiasFinding], links: list[DegradedLink]) -> list[str]:
    """A link that has a finding gets one message, with that finding's loss figure."""
    by_name = {format_link(link.source, link.destination): link for link in links}
    messages = [
        f"{finding.format_message()}; {link.describe_excess()}"
        if (link := by_name.pop(finding.subject, None))
        else finding.format_message()
        for finding in findings
    ]
    return messages + describe_degraded_links(by_name.values())


def _list_actions(
    summary: JobSummary, state: JobState, findings: list[BiasFinding], links: list[DegradedLink]
) -> list[str]:
    actions = list(map(describe_finding_action, findings[:MAX_SEPARATE_LINK_COUNT]))
    if links and not findings:
        names = format_names(format_link(link.source, link.destination) for link in links)
        actions.append(f"Check the links and network interfaces of {names}")
    if summary.deadline_misses.count and not actions:
        actions.append(
            "Remove the causes that `ltps verify` names for the deadline misses, or raise the "
            f"deadline: {describe_deadline(summary.step_times['all'].get_quantiles())}"
        )
    if state in ("stopped", "interrupted") and summary.saved_step is not None:
        actions.insert(0, f"Run the same command to resume from step {summary.saved_step}")
    elif state == "failed" and summary.ended:
        actions[:0] = filter(None, [FAILURE_ACTIONS.get(summary.ended.exit_code)])
    return actions


def _is_superseded(problem: str, best: Score | None) -> bool:
    """Return whether `problem` concerns only a best checkpoint that a later one has replaced."""
    step = parse_unsaved_buffers_step(problem)
    return step is not None and best is not None and best.step > step


def _list_delays(summary: JobSummary) -> list[str]:
    problems, executed_count = [], summary.closed_steps.count
    if miss_count := summary.deadline_misses.count:
        problems.append(f"{miss_count} of {executed_count} steps missed the deadline")
    recomputed_count = count_recomputed_steps(summary)
    if recomputed_count > MAX_HEALTHY_RECOMPUTED_FRACTION * executed_count:
        problems.append(f"rollbacks undid {recomputed_count} of {executed_count} executed steps")
    return problems


def _compute_lost_fraction(summary: JobSummary) -> float:
    counts = summary.discarded_block_counts
    lost_count = sum(counts.get(key, 0) for key in ("expired", "uncompensated", "lost_server"))
    return divide_or_zero(lost_count, summary.computed_block_count)


def _list_training_problems(summary: JobSummary) -> list[str]:
    problems = []
    discarded = summary.count_discarded_blocks()
    if "non_finite" in discarded:
        problems.append(f"{discarded['non_finite']} gradient blocks were refused as non-finite")
    lost_fraction = _compute_lost_fraction(summary)
    if lost_fraction > MAX_HEALTHY_DISCARDED_FRACTION:
        problems.append(f"{lost_fraction:.1%} of the gradient was lost and never compensated")
    problems += describe_uneven_data(count_batches(summary))
    problems += summary.fingerprints.describe_identical_partitions()
    if summary.evaluations:
        values = summary.evaluations[max(summary.evaluations)]
        if names := [name for name, value in values.items() if value is None]:
            problems.append(f"the last evaluation has non-finite values: {', '.join(names)}")
    if summary.malformed_event_count:
        problems.append(f"{summary.malformed_event_count} malformed log records were ignored")
    return problems


def _list_selection_problems(
    summary: JobSummary, config: CheckpointSection, best: Score | None
) -> list[str]:
    if (name := config.best_metric) is None:
        return []
    scores = [Score(*item) for item in summary.list_comparable_evaluations()]
    names = sorted({key for score in scores for key in score.metrics})
    is_expected = scores or (summary.ended and not summary.ended.exit_code)
    if name not in names and is_expected and not best:
        reported = f"only {format_names(names)}" if names else "no held-out metric"
        return [f'checkpoint.best_metric = "{name}" was never reported: the job logged {reported}']
    # A resume evaluates the unsaved steps again.
    saved = [score for score in scores if score.step <= (summary.saved_step or 0)]
    top = max(saved, key=lambda score: score.compute_rank(config), default=None)
    if top and top.improves_on(best, config):
        return [
            f"step {top.step} had the best {name} ({top.metrics[name]:.4g}), but is not the best "
            "checkpoint: a lost worker's values were missing, training had passed it, or the job "
            "ended before it was saved"
        ]
    if best and summary.has_compared_scripts(best, name):
        return [
            f"an earlier version of the training script or its arguments computed the best {name}, "
            f"at step {best.step}, and the current one has only worse values: if it computes that "
            "metric differently, give it a new name"
        ]
    last = next((score for score in reversed(scores) if name in score.metrics), None)
    if best is None or describe_missed_threshold(best, config):
        return []
    if last and describe_missed_threshold(last, config):
        return [
            f"training took {name} past checkpoint.best_threshold: step {last.step} misses it, "
            f"and the best checkpoint is step {best.step}"
        ]
    if best.step == 0 and summary.saved_step:
        return [
            f"no trained step has a better {name} than step 0, so the best checkpoint is the "
            "model that the job started from"
        ]
    return []


def _find_missing_training(summary: JobSummary) -> str | None:
    """Describe why a finished job, its last run or one of its partitions trained nothing."""
    if all(s.empty_step_count == s.closed_step_count for s in summary.shards.values()):
        return "the job trained nothing: no step applied a gradient"
    last_time = max(
        (span.last_time for span in summary.step_history.generations.values()), default=0
    )
    outcomes = [
        item for item in summary.list_launch_outcomes() if item[1] != ExitCode.INVALID_INPUT
    ]
    for end_time, exit_code in outcomes[-2:-1]:
        if exit_code == 0 and last_time < end_time:
            return "the last run trained nothing: an earlier run had finished the job"
    sites = {
        parse_node_index(process.header.node): process.header.site
        for process in summary.processes.values()
        if process.header.node.startswith("worker:")
    }
    trained = {index for index, counts in summary.data.partitions.items() if counts.trained_count}
    # A refused launch may have had more workers.
    partitions = range(summary.get_setting("cluster", "worker_count") or len(sites))
    if empty := sorted(sites.keys() & set(partitions) - trained):
        return (
            f"the data was uneven: no batch of partition {format_names(map(str, empty))} "
            f"(site {format_names(sorted({sites[index] for index in empty}))}) was trained"
        )
    return None


def _describe_harm(summary: JobSummary) -> tuple[str, bool]:
    """Say what the loss on the named links did to the model, and whether that is nothing."""
    discarded = summary.compute_discarded_fraction()
    accounts = [a for process in summary.processes.values() for _, a in process.accounts.values()]
    if _compute_lost_fraction(summary) > MAX_HARMLESS_DISCARDED_FRACTION:
        return (
            f"The loss may have harmed the model: {discarded:.2%} of the gradient was never "
            "applied. Compare the held-out slices"
        ), False
    if any(account.rescaled for account in accounts):
        return (
            "The lost chunks were compensated by rescaling, which keeps each sender's weight but "
            "adds noise to rare rows. Compare the held-out slices"
        ), False
    return (
        "The loss did not bias the model: lost chunks were recovered or sent again, and "
        f"{1 - discarded:.2%} of the gradient was applied within the staleness bound"
    ), True
