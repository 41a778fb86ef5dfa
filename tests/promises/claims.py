"""What a job's logs and report claim, in a form that is small enough to keep with the record."""

import json
import zlib
from collections import Counter
from pathlib import Path
from typing import Any

import msgspec

from ltps.logs.event_log import read_events
from tests.support.jobs import run_ltps

CLAIMS_FILE_NAME = "claims.msgpack.zlib"
REPORT_KEYS = "verdict", "partition_batches", "site_batches", "deadline_miss_count"


class Claims(msgspec.Struct):
    report: dict[str, Any]
    config: dict[str, Any] = {}
    has_failures: bool = False
    has_relays: bool = False
    saved_versions: list[tuple[int, int]] = []
    direct_sites: dict[tuple[int, int, int], set[str]] = {}
    """Those that used no aggregator, by generation, shard and step, unless the event was lost."""
    missing_counts: dict[tuple[int, str, int, str, int], int] = {}
    """Chunks by generation, source site, shard, hop and step."""
    max_missing_fraction: float = 0.0
    """Of any site at any hop and step."""
    discarded_counts: dict[tuple[int, str, int | None, int], int] = {}
    """Blocks by generation, site, shard and origin step."""
    empty_steps: list[tuple[int, int, int]] = []
    """The generation, shard and step of each step that closed without a worker."""
    estimate_ratios: dict[tuple[int, int, int], float] = {}
    """By generation, shard and step."""
    aggregator_losses: list[tuple[int, str, int, int]] = []
    """The generation, site, shard and step at which a lost aggregator was replaced."""
    abandoned_counts: dict[tuple[int, str, int, int], int] = {}
    """The part of `discarded_counts` that had been sent to a lost server."""


def _find_direct_sites(event: dict[str, Any]) -> set[str]:
    """After a handover, the shard's own site may still use an aggregator."""
    groups = [group for group in event["messages"] if group["step"] == event["step"]]
    aggregated_sites = {group["site"] for group in groups if group["sender_role"] == "server"}
    return {group["site"] for group in groups} - aggregated_sites


def collect_claims(output_directory: Path) -> Claims:
    report = json.loads(run_ltps("report", output_directory, "--json").stdout)
    claims = Claims({key: report[key] for key in REPORT_KEYS})
    missing_counts, discarded_counts, control_events = Counter(), Counter(), []
    for event in read_events(output_directory):
        generation, site, shard = event.get("generation"), event["site"], event.get("shard")
        if event["node"].startswith("coordinator"):
            control_events.append(event)
        elif event["event"] == "gradient_discarded":
            key, count = (generation, site, shard, event["origin_step"]), event["block_count"]
            discarded_counts[key] += count
            if event["reason"] == "lost_server":
                claims.abandoned_counts[key] = claims.abandoned_counts.get(key, 0) + count
        elif event["event"] == "step_closed":
            hop, step = event["hop"], event["step"]
            claims.has_relays |= hop == "relay"
            for counts in event["sites"] if hop != "relay" else ():
                missing_counts[generation, counts["site"], shard, hop, step] += counts["missing"]
                fraction = counts["missing"] / max(counts["expected"], 1)
                claims.max_missing_fraction = max(claims.max_missing_fraction, fraction)
            if hop == "shard":
                claims.direct_sites[generation, shard, step] = _find_direct_sites(event)
                if event["estimate_ratio"]:
                    claims.estimate_ratios[generation, shard, step] = event["estimate_ratio"]
                if event["hyperparameter_checksum"] is None:
                    claims.empty_steps.append((generation, shard, step))
        elif event["event"] == "aggregator_lost":
            claims.aggregator_losses.append(
                (generation, event["source_site"], shard, event["step"])
            )
    claims.missing_counts, claims.discarded_counts = dict(missing_counts), dict(discarded_counts)
    control_events.sort(key=lambda event: event["time"])
    for event in control_events:
        if event["event"] == "job_started":
            claims.config = event["config"]
        elif event["event"] == "checkpoint_saved":
            claims.saved_versions.append((event["generation"], event["step"]))
    tag_counts = Counter(event["event"] for event in control_events)
    claims.has_failures = tag_counts["node_lost"] > 0 or tag_counts["generation_started"] > 1
    return claims


def write_claims(directory: Path, claims: Claims) -> None:
    (directory / CLAIMS_FILE_NAME).write_bytes(zlib.compress(msgspec.msgpack.encode(claims)))


def read_claims(path: Path) -> Claims:
    return msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=Claims)
