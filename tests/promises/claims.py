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


class Generation(msgspec.Struct):
    first_step: int
    source: int | None = None
    """The generation that a rewind continues."""
    successors: tuple[int, ...] = ()


class Claims(msgspec.Struct):
    report: dict[str, Any]
    config: dict[str, Any] = {}
    has_failures: bool = False
    has_relays: bool = False
    generations: dict[int, Generation] = {}
    saved_versions: list[tuple[int, int]] = []
    closed_steps: set[tuple[int, int, int]] = set()
    """The generation, shard and step of each event that was not lost."""
    missing_counts: dict[tuple[int, str, str, int], int] = {}
    """Chunks of partly summed messages, by generation, source site, hop and step."""
    absent_workers: dict[tuple[int, str, int], set[str]] = {}
    """By generation, source site and step."""
    max_missing_fraction: float = 0.0
    """Of any site at any hop and step."""
    empty_steps: list[tuple[int, int, int]] = []
    """The generation, shard and step of each step that closed without a worker."""
    estimate_ratios: dict[tuple[int, int, int], float] = {}
    """By generation, shard and step."""


def collect_claims(output_directory: Path) -> Claims:
    report = json.loads(run_ltps("report", output_directory, "--json").stdout)
    claims = Claims({key: report[key] for key in REPORT_KEYS})
    missing_counts, control_events = Counter(), []
    for event in read_events(output_directory):
        generation, shard = event.get("generation"), event.get("shard")
        if event["node"].startswith("coordinator"):
            control_events.append(event)
        elif event["event"] == "step_closed":
            hop, step = event["hop"], event["step"]
            claims.has_relays |= hop == "relay"
            for counts in event["sites"] if hop != "relay" else ():
                site = counts["site"]
                missing_counts[generation, site, hop, step] += counts["missing"] - counts["absent"]
                names = claims.absent_workers.setdefault((generation, site, step), set())
                names.update(name for name in counts["absent_senders"] if name.startswith("worker"))
                fraction = counts["missing"] / max(counts["expected"], 1)
                claims.max_missing_fraction = max(claims.max_missing_fraction, fraction)
            if hop == "shard":
                claims.closed_steps.add((generation, shard, step))
                if event["estimate_ratio"]:
                    claims.estimate_ratios[generation, shard, step] = event["estimate_ratio"]
                if event["hyperparameter_checksum"] is None:
                    claims.empty_steps.append((generation, shard, step))
    claims.missing_counts = dict(missing_counts)
    control_events.sort(key=lambda event: event["time"])
    for event in control_events:
        if event["event"] == "job_started":
            claims.config = event["config"]
        elif event["event"] == "generation_started":
            source = event["restored_generation"] if event["is_rewind"] else None
            generation = Generation(event["first_step"], source, tuple(event["successors"]))
            claims.generations[event["generation"]] = generation
        elif event["event"] == "checkpoint_saved":
            claims.saved_versions.append((event["generation"], event["step"]))
    tag_counts = Counter(event["event"] for event in control_events)
    claims.has_failures = tag_counts["node_lost"] > 0 or tag_counts["generation_started"] > 1
    return claims


def write_claims(directory: Path, claims: Claims) -> None:
    (directory / CLAIMS_FILE_NAME).write_bytes(zlib.compress(msgspec.msgpack.encode(claims)))


def read_claims(path: Path) -> Claims:
    return msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=Claims)
