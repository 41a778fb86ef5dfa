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

Encoding = Literal["fp32", "bf16", "int8"]
RowEncoding = Literal[Encoding, "int4"]
Compensation = Literal["residual", "rescale", "none"]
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
    initial_state: Path | None = None
    initial_checkpoint: Path | None = None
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


class SyncSection(Section):
    staleness_bound: int = Field(default=4, ge=0, le=64)
    step_deadline_ms: float | None = Field(default=None, gt=0)
    loss_limit: float = Field(default=0.125, ge=0, le=1)
    compensation: Compensation | None = None
    pipeline_depth: int | None = Field(default=None, ge=0, le=2)
    """Hides the exchange behind the next computation. Off, because it multiplies the error of SGD
    and RMSprop; turn it on for an Adam job after comparing its quality (journal/exchange.md)."""
    prefetch_depth: int = Field(default=1, ge=0, le=4)
    min_hot_row_count: int = Field(default=1024, ge=0)
    stale_hot_rows: bool = False
    """Takes every table row off the critical path. Off, because it costs SGD tables 4%; turn it on
    for Adagrad tables with uniform ids on slow links (journal/exchange.md)."""
    extrapolation: bool = True
    aggregation: bool = True
    defer_rows: bool = True
    retransmission: Literal["over_limit", "until_deadline"] = "over_limit"

    @model_validator(mode="after")
    def _validate_staleness_bound(self) -> Self:
        if (self.pipeline_depth or 0) > self.staleness_bound:
            raise ValueError(
                f"pipeline_depth = {self.pipeline_depth} exceeds "
                f"staleness_bound = {self.staleness_bound}"
            )
        if self.compensation == "residual" and self.staleness_bound == 0:
            raise ValueError('compensation = "residual" requires staleness_bound >= 1')
        return self

    def get_compensation(self) -> Compensation:
        return self.compensation or ("residual" if self.staleness_bound else "rescale")

    def get_pipeline_depth(self) -> int:
        return self.pipeline_depth or 0

    def get_prefetch_depth(self) -> int:
        return min(self.prefetch_depth, self.staleness_bound)


class TransportSection(Section):
    encoding: Encoding | None = None
    inter_site_encoding: Encoding | None = None
    inter_site_row_encoding: RowEncoding | None = None
    """int4 saves a third of the rows' bytes. Off, because it ruins rows with a dominant column;
    turn it on for slow links after comparing the model's quality (journal/exchange.md)."""
    mtu: int = Field(default=9000, ge=576, le=9000)
    """An upper bound: a job uses the largest MTU that all its paths carry."""
    site_rate_mbit: float | None = Field(default=None, gt=0)
    congestion_control: bool = True
    error_correction: bool = True
    host_relay: bool | None = None
    """None is true for `ltps node`, and false for `ltps run`, so that fault rules reach workers."""

    def get_encoding(self, is_inter_site: bool, is_table: bool) -> RowEncoding | None:
        """Return the configured encoding, or None for the defaults by kind of traffic."""
        if not is_inter_site:
            return self.encoding
        encoding = self.inter_site_encoding or ("fp32" if self.encoding == "fp32" else None)
        return (self.inter_site_row_encoding if is_table else None) or encoding


class CheckpointSection(Section):
    interval_s: float = Field(default=60, gt=0)
    retention_count: int = Field(default=2, ge=1)
    best_metric: str | None = None
    best_mode: Literal["min", "max"] | None = None

    @model_validator(mode="after")
    def _validate_best_mode(self) -> Self:
        if (self.best_metric is None) != (self.best_mode is None):
            raise ValueError('set best_metric together with best_mode = "min" or "max"')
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
