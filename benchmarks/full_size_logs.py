"""Synthetic event logs of the `full` job: 512 workers, 64 relays and 64 servers in three sites.

In each step, 2% of the chunks are lost, 8 workers are late and 6 processes stall. A paused server
makes every 200th step miss the deadline. A process's events depend only on the step, so logs can
be written in any number of parts.
"""

import gzip
import random
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec

from ltps.config.loading import load_config
from ltps.logs import control_events as control
from ltps.logs import exchange_events as exchange
from ltps.logs.base import Event
from ltps.logs.event_log import LogClosed, get_log_root
from ltps.logs.link_events import ProcessStalled, TransportCounters
from ltps.logs.segments import SEGMENT_BYTES, SegmentWriter
from ltps.logs.training_events import MetricsLogged

STEP_S = 0.4
HOST_COUNT, WORKERS_PER_HOST, WORKER_COUNT = 64, 8, 512
CHECKPOINT_INTERVAL, MISS_INTERVAL = 750, 200
CHUNK_COUNT = 1000
"""Of every message."""
SITE_HOSTS = {"a": range(22), "b": range(22, 43), "c": range(43, 64)}
HOST_SITES = [site for site, hosts in SITE_HOSTS.items() for _ in hosts]
PARTS = [*(f"shard-{index}" for index in range(HOST_COUNT)), "workers"]
NODES = [
    ("coordinator", 0),
    *(("server", index) for index in range(HOST_COUNT)),
    *(("relay", index) for index in range(0, WORKER_COUNT, WORKERS_PER_HOST)),
    *(("worker", index) for index in range(WORKER_COUNT)),
]
_ENCODER = msgspec.json.Encoder()


def _is_late(worker: int, step: int) -> bool:
    return (worker + 11 * step) % 64 == 0 and 0 < step % CHECKPOINT_INTERVAL < 700


def _draw_ms(mean_ms: float) -> float:
    return round(mean_ms * (0.95 + 0.1 * random.random()), 3)


def _draw_interval_ms(step: int) -> float:
    return _draw_ms(800 if step % MISS_INTERVAL == MISS_INTERVAL // 2 else 1000 * STEP_S)


def _create_account(step: int, chunk_count: int) -> exchange.GradientAccount:
    count = (step + 1) * chunk_count
    blocks = 9 * count
    return exchange.GradientAccount(blocks, blocks, 0, 0, 0, count, count // 50, count, count, 0)


def _create_group(
    site: str, step: int, role: str, senders: list[tuple[int, int]]
) -> exchange.MessageGroup:
    count = sum(last + 1 - first for first, last in senders) * CHUNK_COUNT
    ids = [f"{first:08x}" for first, _ in senders] if role == "relay" else []
    return exchange.MessageGroup(site, step, role, senders, count, count, relay_ids=ids)


def _create_close(
    hop: exchange.Hop, shard: int, step: int, groups: list[exchange.MessageGroup], late: list[str]
) -> exchange.StepClosed:
    sites, absent = [], len(late) * CHUNK_COUNT
    for group in (item for item in groups if item.step == step):
        count = group.sent_chunk_count
        lost = round(random.gauss(count / 50, (count / 50) ** 0.5)) * (hop != "relay")
        sites.append(exchange.SiteCounts(group.site, count + absent, absent, lost, absent, late))
    fraction = sum(site.absent + site.lost for site in sites) / sum(site.expected for site in sites)
    return exchange.StepClosed(
        *(hop, 1, shard, step, _draw_interval_ms(step), round(fraction, 6), 0.016, None),
        *(WORKER_COUNT, sites, groups, sum(group.accepted_chunk_count for group in groups)),
        *(step, 0, 0, WORKER_COUNT, _draw_ms(30), _draw_ms(15), _draw_ms(1), "relay:0"),
        private_stage_ms=_draw_ms(100),
        close_time=step * STEP_S,
        divides_site=True if hop == "aggregator" else None,
        dense_checksum=random.getrandbits(32) if hop == "shard" else None,
    )


def _generate_step(role: str, index: int, site: str, step: int) -> Iterator[Event]:
    if role == "worker":
        interval_ms = _draw_interval_ms(step)
        script_ms = _draw_ms(520 if _is_late(index, step) else 340)
        phases = exchange.WorkerPhases(step * STEP_S, 390.1, 360.2, 355.3, 350.4, script_ms, 90.5)
        yield exchange.WorkerStep(
            *(1, step, index, interval_ms, round(max(interval_ms - script_ms, 0), 3), step, step),
            *(_create_account(step, CHUNK_COUNT), False, script_ms),
            phases=phases,
        )
        yield MetricsLogged(step, "training", {"loss": random.random()})
    elif role == "relay":
        workers = range(index, index + WORKERS_PER_HOST)
        late = [f"worker:{worker}" for worker in workers if _is_late(worker, step)]
        senders = [(worker, worker) for worker in workers if not _is_late(worker, step)]
        groups = [_create_group(site, step, "worker", senders if late else [(index, index + 7)])]
        if senders := [(worker, worker) for worker in workers if _is_late(worker, step - 1)]:
            groups.append(_create_group(site, step - 1, "worker", senders))
        yield _create_close("relay", -1, step, groups, late)
        yield exchange.GradientForwarded(1, -1, step, _get_final_account(role, site, step))
    elif role == "server":
        if index == step % 61 and step % MISS_INTERVAL == MISS_INTERVAL // 2:
            yield ProcessStalled(400.0)
        relays = [(WORKERS_PER_HOST * host,) * 2 for host in SITE_HOSTS[site]]
        groups = [_create_group(site, step, "relay", relays)]
        yield _create_close("aggregator", index, step, groups, [])
        yield exchange.GradientForwarded(1, index, step, _get_final_account(role, site, step))
        groups = [
            _create_group(name, step, "server", [(hosts[0], hosts[-1])])
            for name, hosts in SITE_HOSTS.items()
        ]
        yield _create_close("shard", index, step, groups, [])
    if (step + index) % 100 == 0:
        yield ProcessStalled(_draw_ms(30))
    if (step + index) % 5 == 0:
        count = 2000 * (step + 1)
        acknowledged, lost = (dict.fromkeys(SITE_HOSTS, item) for item in (count, count // 50))
        yield TransportCounters(
            *(count, count, dict.fromkeys(SITE_HOSTS, 1400 * count), 0, 0, {}, step / 9, 2**30),
            *(0, acknowledged, lost, _draw_ms(2)),
        )


def _get_final_account(role: str, site: str, step: int) -> exchange.GradientAccount:
    receiver_count = {"worker": 1, "relay": len(SITE_HOSTS[site]), "server": HOST_COUNT}[role]
    return _create_account(step, receiver_count * CHUNK_COUNT)


def _generate_checkpoint(role: str, index: int, step: int) -> Iterator[Event]:
    stores = {
        part: [f"store{(position + offset) % HOST_COUNT}" for offset in range(2)]
        for position, part in enumerate(PARTS)
    }
    if role == "coordinator":
        yield control.CheckpointSaved(1, step, 5.0, stores)
    for part, store_ids in stores.items() if role == "server" else ():
        if (store_id := f"store{index}") in store_ids:
            yield control.PartStored(1, step, part, f"{step:032x}", store_id)


def _generate_events(
    role: str, index: int, site: str, steps: range, step_count: int
) -> Iterator[tuple[int, Event]]:
    if not steps.start:
        yield 0, control.ProcessStarted(2**22, f"{role}-host-{index}", "/data")
        if role == "coordinator":
            config = load_config("full").model_dump(mode="json")
            yield (
                0,
                control.JobStarted(config | {"job": config["job"] | {"step_count": step_count}}),
            )
            yield 0, control.GenerationStarted(1, 0, None, "start", list(range(HOST_COUNT)))
    for step in steps:
        for event in _generate_step(role, index, site, step):
            yield step, event
        if (step + 1) % CHECKPOINT_INTERVAL == 0 or step + 1 == step_count:
            yield from ((step, event) for event in _generate_checkpoint(role, index, step + 1))
    if steps.stop == step_count:
        if role == "coordinator":
            yield step_count, control.JobEnded(0, "finished", step_count)
        else:
            shard = {"worker": None, "relay": -1, "server": index}[role]
            account = _get_final_account(role, site, step_count - 1)
            yield step_count, exchange.AccountClosed(1, shard, account)
        yield step_count, LogClosed()


def append_steps(directory: Path, steps: range, step_count: int, node: tuple[str, int]) -> None:
    """Append `steps` of a job with `step_count` steps to the log of `node`, without rotation."""
    role, index = node
    site = HOST_SITES[index if role == "server" else index // WORKERS_PER_HOST]
    incarnation = f"{zlib.crc32(role.encode()):08x}{index:08x}"
    log_directory = get_log_root(directory) / f"{role}-{incarnation}"
    log_directory.mkdir(parents=True, exist_ok=True)
    first_sequence = sequence = SegmentWriter(log_directory, 0).last_sequence + 1
    template = f',"node":"{role}:{index}","site":"{site}","incarnation":"{incarnation}"'.encode()
    template += b',"time":%.6f,"monotonic":%.6f,"sequence":%d}\n'
    data = bytearray()

    def write_segment() -> None:
        (log_directory / f"{first_sequence:012d}.jsonl.gz").write_bytes(gzip.compress(data, 1))
        data.clear()

    for step, event in _generate_events(role, index, site, steps, step_count):
        if len(data) >= SEGMENT_BYTES:
            write_segment()
            first_sequence = sequence
        data += _ENCODER.encode(event)[:-1]
        data += template % (1.7e9 + step * STEP_S, step * STEP_S, sequence)
        sequence += 1
    write_segment()
