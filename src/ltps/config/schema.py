"""The job file's schema."""

import datetime
import re
from pathlib import Path
from typing import Literal, Self

from pydantic import (
    BaseModel,
    ConfigDict,
    Field,
    field_serializer,
    field_validator,
    model_validator,
)

from ltps.config.etcd_urls import parse_endpoint, redact_password
from ltps.config.storage_urls import Location

DataScope = Literal["global", "site", "worker"]


def parse_stop_time(text: str, now: datetime.datetime) -> datetime.datetime:
    """Parse an ISO 8601 date and time, or a time of day, which is its next occurrence after `now`.

    A value without a UTC offset is local time.
    """
    if re.match(r"\d{4}-\d\d-\d\d[T ]", text):
        return datetime.datetime.fromisoformat(text).astimezone()
    if not re.match(r"\d\d?:", text):
        raise ValueError(f'expected "HH:MM" or "YYYY-MM-DDTHH:MM", got {text!r}')
    time_of_day = datetime.time.fromisoformat("0" + text if text[1] == ":" else text)
    stop_time = datetime.datetime.combine(now.astimezone(time_of_day.tzinfo), time_of_day)
    if stop_time.timestamp() <= now.timestamp():
        stop_time += datetime.timedelta(days=1)
    return stop_time.astimezone()


class Section(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True, allow_inf_nan=False)


class JobSection(Section):
    script: Path
    arguments: list[str] = []
    step_count: int | None = Field(default=None, ge=1, lt=2**31)
    initial_state: Location | None = None
    initial_checkpoint: Location | None = None
    evaluation_script: Path | None = None
    stop_time: str | None = None
    max_restart_count: int = Field(default=0, ge=0)
    seed: int = Field(default=0, ge=0, lt=2**63)

    @field_validator("stop_time", mode="before")
    @classmethod
    def _validate_stop_time(cls, value: object) -> object:
        if isinstance(value, datetime.date | datetime.time):
            value = value.isoformat()
        if isinstance(value, str):
            parse_stop_time(value, datetime.datetime.now())
        return value

    @model_validator(mode="after")
    def _validate_warm_start(self) -> Self:
        if self.initial_state and self.initial_checkpoint:
            raise ValueError("set either initial_state or initial_checkpoint, not both")
        return self

    def has_warm_start(self) -> bool:
        return bool(self.initial_state or self.initial_checkpoint)

    def get_warm_start(self) -> str | Path | None:
        """A string is a URL."""
        return self.initial_checkpoint or self.initial_state

    def describe_warm_start(self) -> str:
        if self.initial_checkpoint:
            return f"job.initial_checkpoint {self.initial_checkpoint}"
        return f"job.initial_state {self.initial_state}"


class DataSection(Section):
    scope: DataScope = "global"
    max_partition_absence_s: float = Field(default=300, gt=0)


class ClusterSection(Section):
    worker_count: int = Field(ge=1, le=65535)
    shard_count: int = Field(ge=1, le=65535)
    server_count: int | None = Field(default=None, ge=1, le=65535)
    sites: list[str] = ["main"]
    failure_timeout_s: float = Field(default=3, gt=0)
    stall_timeout_s: float = Field(default=300, gt=0)
    move_slow_workers: bool = True

    @field_validator("sites")
    @classmethod
    def _validate_sites(cls, sites: list[str]) -> list[str]:
        if not sites or len(set(sites)) < len(sites):
            raise ValueError(f"expected one or more distinct names, got {sites!r}")
        for site in sites:
            if not site.isprintable() or not 1 <= len(site.encode()) <= 32:
                raise ValueError(f"a name has 1 to 32 bytes of printable text, got {site!r}")
        return sites

    def get_server_count(self) -> int:
        return self.server_count or self.shard_count

    def list_server_sites(self, server_count: int) -> list[str]:
        """Return the site of each server index. Like homes, they fill the first sites."""
        site_count = min(len(self.sites), server_count)
        return [self.sites[index * site_count // server_count] for index in range(server_count)]


class SyncSection(Section):
    staleness_bound: int = Field(default=4, ge=0, le=64)
    step_deadline_ms: float | None = Field(default=None, gt=0)
    loss_limit: float = Field(default=0.125, ge=0, le=1)
    prefetch_depth: int = Field(default=2, ge=0, le=4)
    aggregation: bool = True
    omit_late_workers: bool | None = None
    """None omits them only with optimizers that lack a moving average, and without clipping. True
    does so with all, which shortened simulated steps with random delays by 10-14%. It is off
    because that breaks promise 6: of 21 models it harmed 9 to 16, all but one with momentum or Adam
    on rows or heads that few workers train. Turn it on for a ranker or an MLP whose steps wait for
    varying workers, after comparing the model in both modes. See journal/omit-late-workers.md."""


class TransportSection(Section):
    encoding: Literal["fp32", "compact"] = "fp32"
    """With "compact", values have 8 to 16 bits, and the `reference` job's step takes about a third
    of the time. It is off because rounding can break promise 6. Turn it on if bandwidth limits the
    step, after comparing the model in both modes. See journal/bugs/rounding-by-default.md."""
    mtu: int = Field(default=9000, ge=576, le=9000)
    """An upper bound: a job uses the largest MTU that all its paths carry."""
    site_rate_mbit: float | None = Field(default=None, gt=0)
    error_correction: bool = True
    reroute: bool = True
    host_relay: bool | None = None
    """None is true, except for the workers that the fault rules of `ltps run` select."""

    @field_validator("encoding", mode="before")
    @classmethod
    def _refuse_removed_encoding(cls, value: object) -> object:
        if value in ("bf16", "int8"):
            raise ValueError(f'"{value}" was removed: delete the key, or set it to "compact"')
        return "compact" if value is None else value  # The launch records of 0.3 have null.


class CheckpointSection(Section):
    interval_s: float = Field(default=60, gt=0)
    retention_count: int = Field(default=2, ge=1)
    rewind: bool = True
    """False saves the memory of the recent steps, and rolls back after a failure instead."""
    standby_interval_step_count: int = Field(default=8, ge=0, le=64)
    """Between the updates of each shard's standby copy; 0 for none (journal/standby-copies.md)."""
    best_metric: str | None = None
    best_mode: Literal["min", "max"] | None = None
    best_threshold: float | None = Field(default=None, allow_inf_nan=False)

    @model_validator(mode="after")
    def _validate_best_mode(self) -> Self:
        if (self.best_metric is None) != (self.best_mode is None):
            raise ValueError('set best_metric together with best_mode = "min" or "max"')
        if self.best_threshold is not None and self.best_metric is None:
            raise ValueError("best_threshold requires best_metric and best_mode")
        return self


class MetadataSection(Section):
    etcd_endpoints: list[str] = Field(default=[], repr=False)
    etcd_prefix: str = "/ltps"
    etcd_ca_file: Path | None = None
    etcd_certificate_file: Path | None = None
    etcd_key_file: Path | None = None
    etcd_password_file: Path | None = None

    @field_validator("etcd_endpoints")
    @classmethod
    def _validate_endpoints(cls, endpoints: list[str]) -> list[str]:
        for endpoint in endpoints:
            parse_endpoint(endpoint)
        return endpoints

    @model_validator(mode="after")
    def _validate_files(self) -> Self:
        for url, user, _ in map(parse_endpoint, self.etcd_endpoints):
            if (self.etcd_ca_file or self.etcd_certificate_file) and url.startswith("http:"):
                raise ValueError(f"a certificate file requires https:// endpoints, got {url}")
            if self.etcd_password_file and not user:
                raise ValueError(f"etcd_password_file requires USER@ in the endpoint {url}")
        return self

    @field_serializer("etcd_endpoints")
    def _redact_passwords(self, endpoints: list[str]) -> list[str]:
        return list(map(redact_password, endpoints))


class MetricsSection(Section):
    host: str = "127.0.0.1"
    port: int = Field(default=0, ge=0, le=65535)


class LogsSection(Section):
    max_process_mb: float = Field(default=32, gt=0)

    def get_max_bytes(self) -> int:
        return int(self.max_process_mb * 1e6)


class JobConfig(Section):
    job: JobSection
    cluster: ClusterSection
    data: DataSection = DataSection()
    sync: SyncSection = SyncSection()
    transport: TransportSection = TransportSection()
    checkpoint: CheckpointSection = CheckpointSection()
    metadata: MetadataSection = MetadataSection()
    metrics: MetricsSection = MetricsSection()
    logs: LogsSection = LogsSection()
