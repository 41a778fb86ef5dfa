"""The job file's schema."""

from pathlib import Path
from typing import Literal

from pydantic import BaseModel, ConfigDict, Field

Encoding = Literal["fp32", "bf16", "int8"]
Compensation = Literal["residual", "rescale", "none"]
DataScope = Literal["global", "site", "worker"]


class Section(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True)


class JobSection(Section):
    script: Path
    arguments: list[str] = []
    step_count: int | None = Field(default=None, ge=1, lt=2**31)
    initial_state: Path | None = None
    evaluation_script: Path | None = None
    stop_time: str | None = None
    seed: int = Field(default=0, ge=0)


class DataSection(Section):
    scope: DataScope = "global"
    max_partition_absence_s: float = Field(default=300, gt=0)


class ClusterSection(Section):
    worker_count: int = Field(ge=1, le=65535)
    shard_count: int = Field(ge=1, le=65535)
    sites: list[str] = ["main"]
    failure_timeout_s: float = Field(default=3, gt=0)
    stall_timeout_s: float = Field(default=300, gt=0)


class SyncSection(Section):
    staleness_bound: int = Field(default=4, ge=0, le=64)
    step_deadline_ms: float | None = Field(default=None, gt=0)
    loss_limit: float = Field(default=0.125, ge=0, le=1)
    compensation: Compensation | None = None
    pipeline_depth: int | None = Field(default=None, ge=0, le=2)
    prefetch_depth: int = Field(default=1, ge=0, le=4)
    extrapolation: bool = True
    aggregation: bool = True
    retransmission: Literal["over_limit", "until_deadline"] = "over_limit"

    def get_compensation(self) -> Compensation:
        return self.compensation or ("residual" if self.staleness_bound else "rescale")

    def get_pipeline_depth(self) -> int:
        depth = 1 if self.pipeline_depth is None else self.pipeline_depth
        return min(depth, self.staleness_bound)


class TransportSection(Section):
    encoding: Encoding = "bf16"
    inter_site_encoding: Encoding | None = None
    mtu: int = Field(default=1500, ge=576, le=9000)
    site_rate_mbit: float | None = Field(default=None, gt=0)
    congestion_control: bool = True

    def get_inter_site_encoding(self) -> Encoding:
        return self.inter_site_encoding or ("fp32" if self.encoding == "fp32" else "int8")


class CheckpointSection(Section):
    interval_s: float = Field(default=60, gt=0)
    retention_count: int = Field(default=2, ge=1)


class MetadataSection(Section):
    etcd_endpoints: list[str] = []
    etcd_prefix: str = "/ltps"


class MetricsSection(Section):
    host: str = "127.0.0.1"
    port: int = Field(default=0, ge=0, le=65535)


class JobConfig(Section):
    job: JobSection
    cluster: ClusterSection
    data: DataSection = DataSection()
    sync: SyncSection = SyncSection()
    transport: TransportSection = TransportSection()
    checkpoint: CheckpointSection = CheckpointSection()
    metadata: MetadataSection = MetadataSection()
    metrics: MetricsSection = MetricsSection()
