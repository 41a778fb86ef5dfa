"""A checkpoint's held-out metrics, and the directory that names the best checkpoint."""

import math
from collections.abc import Mapping
from pathlib import Path
from typing import Self

import msgspec

from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import CorruptDataError
from ltps.checkpoint.store import AtomicWriter
from ltps.config.schema import CheckpointSection

BEST_DIRECTORY_NAME = "best"
SCORE_FILE_NAME = "metrics.json"


class Score(msgspec.Struct, frozen=True):
    step: int
    metrics: dict[str, float | None]
    """None stands for a non-finite value, which JSON lacks."""

    @classmethod
    def from_values(cls, step: int, values: Mapping[str, float]) -> Self:
        return cls(
            step, {key: item if math.isfinite(item) else None for key, item in values.items()}
        )

    def compute_rank(self, config: CheckpointSection) -> float:
        """Return a number that is higher for a better `config.best_metric`; -inf without one."""
        value = self.metrics.get(config.best_metric or "")
        return -math.inf if value is None else value * _get_sign(config)

    def improves_on(self, other: "Score | None", config: CheckpointSection) -> bool:
        return self.compute_rank(config) > (other.compute_rank(config) if other else -math.inf)


def describe_missed_threshold(best: Score | None, config: CheckpointSection) -> str | None:
    name, threshold = config.best_metric or "", config.best_threshold
    if threshold is None or (best and best.compute_rank(config) >= threshold * _get_sign(config)):
        return None
    result = f"none has a finite {name}"
    if best and (value := best.metrics.get(name)) is not None:
        result = f"the best {name} is {value:.6g}, at step {best.step}"
    return f"no checkpoint reached checkpoint.best_threshold = {threshold:g}: {result}"


def read_score(directory: Path) -> Score | None:
    path = directory / SCORE_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=Score)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"{path}: {error}") from error


def write_score(directory: Path, score: Score) -> None:
    """Atomically replace the score in `directory`, which is created if necessary."""
    directory.mkdir(parents=True, exist_ok=True)
    writer = AtomicWriter(LocalFileSystem(), directory / SCORE_FILE_NAME, writer_id=0)
    writer.append(msgspec.json.encode(score))
    writer.commit()


def _get_sign(config: CheckpointSection) -> int:
    return 1 if config.best_mode == "max" else -1
