"""The fault file's schema."""

import re
from pathlib import Path
from typing import Annotated, Self

from pydantic import AfterValidator, Field, model_validator

from ltps.config.loading import read_toml, validate_document
from ltps.config.schema import ClusterSection, Section

SELECTOR_PATTERN = re.compile(r"\*|site:.+|(coordinator|server|relay|worker)(:(0|[1-9][0-9]*))?")


def validate_selector(selector: str) -> str:
    if not SELECTOR_PATTERN.fullmatch(selector):
        raise ValueError(
            'expected "*", "site:NAME", "ROLE" or "ROLE:INDEX", where ROLE is worker, relay, '
            "server or coordinator"
        )
    return selector


Selector = Annotated[str, AfterValidator(validate_selector)]
Probability = Annotated[float, Field(ge=0, le=1)]
DelayMs = Annotated[float, Field(ge=0, le=60_000)]


class FaultRule(Section):
    """Faults of the datagrams that `source` sends to `destination`."""

    source: Selector = "*"
    destination: Selector = "*"
    start_s: float | None = Field(default=None, ge=0)
    duration_s: float | None = Field(default=None, gt=0)
    period_s: float | None = Field(default=None, gt=0)
    drop: Probability = 0
    burst_length: float = Field(default=1, ge=1, le=100_000)
    duplicate: Probability = 0
    duplicate_delay_ms: DelayMs = 0
    delay_ms: DelayMs = 0
    jitter_ms: DelayMs = 0
    reorder: Probability = 0
    reorder_delay_ms: DelayMs = 5
    corrupt: Probability = 0
    rate_mbit: float | None = Field(default=None, gt=0)
    buffer_kb: float = Field(default=256, ge=9)

    @model_validator(mode="after")
    def validate_combination(self) -> Self:
        if self.period_s is not None and (self.duration_s or self.period_s) >= self.period_s:
            raise ValueError(f"period_s = {self.period_s} requires a shorter duration_s")
        if self.burst_length > 1 and self.burst_length / (self.burst_length + 1) < self.drop < 1:
            raise ValueError(
                f"drop = {self.drop} requires a burst_length of at least "
                f"{self.drop / (1 - self.drop):.3g}"
            )
        return self

    def is_active(self, elapsed_s: float | None) -> bool:
        """Return whether the rule applies `elapsed_s` after the first step (None: before it)."""
        if self.start_s is None and self.duration_s is None:
            return True
        if elapsed_s is None or (active_s := elapsed_s - (self.start_s or 0)) < 0:
            return False
        if self.period_s is not None:
            active_s %= self.period_s
        return self.duration_s is None or active_s < self.duration_s


class FaultFile(Section):
    seed: int = Field(default=0, ge=0)
    rule: list[FaultRule] = Field(default_factory=list)

    def find_unknown_selector(self, cluster: ClusterSection) -> str | None:
        """Return an error message for the first selector that matches no node of `cluster`."""
        node_counts = {"worker": cluster.worker_count, "server": cluster.get_server_count()}
        for rule_index, rule in enumerate(self.rule):
            for key, selector in (("source", rule.source), ("destination", rule.destination)):
                kind, _, value = selector.partition(":")
                prefix = f'rule[{rule_index}].{key}: "{selector}" matches no node'
                if kind == "site" and value not in cluster.sites:
                    return f"{prefix}: cluster.sites is {cluster.sites}"
                if kind in node_counts and value and int(value) >= node_counts[kind]:
                    return f"{prefix}: the highest {kind} index is {node_counts[kind] - 1}"
        return None


def load_fault_file(path: Path) -> FaultFile:
    return validate_document(FaultFile, read_toml(path), path)
