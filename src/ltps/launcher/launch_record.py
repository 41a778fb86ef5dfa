"""The record in an output directory that lets other commands reach the running job."""

import contextlib
import os
from pathlib import Path
from typing import Annotated

from pydantic import BaseModel, BeforeValidator, Field

from ltps.analysis.summary_file import replace_file
from ltps.config.loading import ConfigError
from ltps.config.removed_keys import drop_removed_keys
from ltps.config.schema import JobConfig
from ltps.config.script_config import LAUNCH_RECORD_NAME
from ltps.launcher.addresses import find_source_host, get_bind_error
from ltps.launcher.directories import is_job_running
from ltps.link.interfaces import Address

MIN_SECRET_BYTES = 16
LOCAL_SECRET_NAME = "launch.secret"


class LaunchRecord(BaseModel):
    config: Annotated[JobConfig, BeforeValidator(drop_removed_keys)]
    coordinator_addresses: list[Address]
    host: str
    site: str
    coordinator_names: list[Address] = []
    """The values of `--coordinator`, before name resolution."""
    port_range: str | None = None
    secret_file: Path | None = None
    local_secret: bytes = Field(default_factory=lambda: os.urandom(32), exclude=True, repr=False)
    """The secret of a job without `secret_file`, valid for one launch."""


def read_secret(path: Path) -> bytes:
    try:
        secret = path.read_bytes().strip()
    except OSError as error:
        raise ConfigError(f"--secret-file {path}: {error.strerror}") from None
    if len(secret) < MIN_SECRET_BYTES:
        raise ConfigError(
            f"--secret-file {path}: has {len(secret)} bytes, expected at least {MIN_SECRET_BYTES}; "
            "create it with `openssl rand -hex 32`"
        )
    return secret


def write_launch_record(output_directory: Path, record: LaunchRecord) -> None:
    with contextlib.suppress(OSError):  # Training does not depend on the record.
        (path := output_directory / LOCAL_SECRET_NAME).unlink(missing_ok=True)
        if record.secret_file is None:
            with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
                file.write(record.local_secret)
        replace_file(
            output_directory / LAUNCH_RECORD_NAME, record.model_dump_json(indent=2).encode()
        )


def read_launch_record(output_directory: Path) -> LaunchRecord | None:
    path = output_directory / LAUNCH_RECORD_NAME
    return LaunchRecord.model_validate_json(path.read_bytes()) if path.exists() else None


def find_running_job(output_directory: Path) -> LaunchRecord | None:
    record = read_launch_record(output_directory) if is_job_running(output_directory) else None
    if record and record.secret_file is None:
        with contextlib.suppress(OSError):  # Most commands do not need it.
            record.local_secret = (output_directory / LOCAL_SECRET_NAME).read_bytes()
    if record and get_bind_error((record.host, 0)):  # This command runs on another host.
        with contextlib.suppress(OSError):  # Most commands need no route.
            record.host = find_source_host(record.coordinator_addresses[0])
    return record
