"""Reads job files. Every invalid input raises ConfigError with one line that names the key."""

import difflib
import os
import re
import tomllib
from collections.abc import Sequence
from importlib import resources
from pathlib import Path
from typing import Any, TypeVar

from pydantic import BaseModel, ValidationError

from ltps.config.etcd_urls import redact_password
from ltps.config.removed_keys import UPGRADE_STEPS
from ltps.config.schema import JobConfig
from ltps.config.storage_urls import URL_PATTERN, Location, parse_location

Model = TypeVar("Model", bound=BaseModel)
_PATH_SECTIONS = {
    name: section
    for section, section_field in JobConfig.model_fields.items()
    for name, field in getattr(section_field.annotation, "model_fields", {}).items()
    if field.annotation in (Path, Path | None, Location | None)
}
PATH_KEYS = tuple(_PATH_SECTIONS)
_WARM_START_KEYS = ("job.initial_state", "job.initial_checkpoint")


class ConfigError(ValueError):
    """A job file, fault file or command option is invalid."""


def parse_local_path(text: str, source: str = "") -> Path:
    """Refuse a URL, which `Path` would turn into a relative path. `source` prefixes the error."""
    if match := re.match(URL_PATTERN, text):
        problem = f"expected a path in a mounted file system, got a URL ({match[0]})"
        raise ConfigError(f"{source}: {problem}" if source else problem)
    return Path(text)


def parse_path_or_url(text: str, source: str) -> str | Path:
    try:
        return parse_location(text)
    except ValueError as error:
        raise ConfigError(f"{source}: {error}") from None


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(text := path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise ConfigError(
            f"{path}: invalid UTF-8 at byte {error.start}; save it as UTF-8"
        ) from None
    except tomllib.TOMLDecodeError as error:
        message = f"{path}: invalid TOML: {error}"
        if match := re.search(r"at line (\d+)", str(error)):  # The repr shows invisible characters.
            message += ": " + repr(redact_password(text.split("\n")[int(match[1]) - 1])[:200])
        raise ConfigError(message) from None


def validate_document(model: type[Model], document: dict[str, Any], source: object) -> Model:
    """Validate `document` without type coercion; `source` prefixes the error message."""
    try:
        return model.model_validate(document, strict=True)
    except ValidationError as error:
        # A misspelled required key is also reported as missing; the misspelling is the cause.
        detail = min(error.errors(), key=lambda detail: detail["type"] != "extra_forbidden")
    key = "".join(f"[{part}]" if isinstance(part, int) else f".{part}" for part in detail["loc"])[
        1:
    ]
    value = redact_password(repr(detail["input"]))
    if key in UPGRADE_STEPS:
        problem = f"this key was removed: {UPGRADE_STEPS[key]}"
    elif detail["type"] == "extra_forbidden":
        problem = "unknown key" + _suggest_key(model, str(detail["loc"][-1]))
    elif detail["type"] == "missing":
        problem = "required key is missing"
    elif detail["type"] == "value_error":
        problem = str(detail["ctx"]["error"])
    elif detail["type"] == "model_type":
        problem = f"should be a table, got {value}"
    else:
        problem = f"{detail['msg'].removeprefix('Input ')}, got {value}"
    raise ConfigError(": ".join(str(part) for part in (source, key, problem) if part))


def _suggest_key(model: type[BaseModel], name: str) -> str:
    keys = {section: section for section in model.model_fields}
    for section, field in model.model_fields.items():
        keys |= {key: f"{section}.{key}" for key in getattr(field.annotation, "model_fields", ())}
    matches = difflib.get_close_matches(name, keys, n=1)
    return f" (did you mean {keys[matches[0]]}?)" if matches else ""


def find_job_file(job: str | Path) -> Path:
    """Return the path of `job`, which is a file or the name of a bundled job."""
    if Path(job).is_file():
        return Path(job)
    directory = Path(str(resources.files("ltps"))) / "workloads" / "jobs"
    bundled_jobs = {path.stem: path for path in sorted(directory.glob("*.toml"))}
    if str(job) not in bundled_jobs:
        raise ConfigError(f"{job}: neither a file nor a bundled job ({', '.join(bundled_jobs)})")
    return bundled_jobs[str(job)]


def parse_assignment(assignment: str) -> tuple[str, Any]:
    """Parse KEY=VALUE. A VALUE that is not a TOML value is a string."""
    key, separator, text = (part.strip() for part in assignment.partition("="))
    if not key or not separator:
        raise ConfigError(f"expected KEY=VALUE, got {redact_password(assignment)!r}")
    try:
        return key, tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        return key, text


def load_config(
    job: str | Path, overrides: Sequence[str] = (), required_paths: Sequence[str] = PATH_KEYS
) -> JobConfig:
    """Load `job` with `overrides` (SECTION.KEY=VALUE) applied and its paths made absolute.

    Paths in the file are relative to the file, and paths in `overrides` to the working directory.
    The files under the keys in `required_paths` must exist.
    """
    path = find_job_file(job)
    return build_config(read_toml(path), job, path.parent, overrides, required_paths)


def build_config(
    document: dict[str, Any],
    job: str | Path,
    directory: Path,
    overrides: Sequence[str],
    required_paths: Sequence[str],
) -> JobConfig:
    """Like `load_config`, for the `document` of a job file in `directory`."""
    document = {"job": {}, "cluster": {}} | document
    assignments = dict(map(parse_assignment, overrides))
    for key, value in assignments.items():
        section, _, name = key.partition(".")
        if not name or section not in JobConfig.model_fields:
            raise ConfigError(f"--set {key}: unknown key{_suggest_key(JobConfig, name or key)}")
        if isinstance(document.setdefault(section, {}), dict):
            document[section][name] = value
    for name, section in _PATH_SECTIONS.items():
        if isinstance(table := document.get(section), dict) and name in table:
            key, value = f"{section}.{name}", table[name]
            if not isinstance(value, str):
                raise ConfigError(f"{job}: {key}: should be a path string, got {value!r}")
            parse = parse_path_or_url if key in _WARM_START_KEYS else parse_local_path
            if isinstance(location := parse(os.path.expanduser(value), f"{job}: {key}"), str):
                continue
            file_path = ((Path() if key in assignments else directory) / location).absolute()
            is_valid = file_path.is_file() or (key in _WARM_START_KEYS and file_path.is_dir())
            if name in required_paths and not is_valid:
                problem = (
                    "expected a file, got a directory" if file_path.is_dir() else "no such file"
                )
                raise ConfigError(f"{job}: {key}: {problem}: {file_path}")
            table[name] = file_path
    return validate_document(JobConfig, document, job)
