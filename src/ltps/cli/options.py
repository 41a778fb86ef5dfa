"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from ltps.config.loading import ConfigError, parse_local_path
from ltps.config.schema import JobConfig
from ltps.link.transport.faults_file import FaultFile, load_fault_file


def parse_path(text: str) -> Path:
    """The `parser` of every parameter that is a local path."""
    try:
        return parse_local_path(text)
    except ConfigError as error:
        raise typer.BadParameter(str(error)) from None


Job = Annotated[
    str,
    typer.Argument(metavar="JOB", envvar="LTPS_JOB", help="A TOML file or a bundled job's name."),
]
Overrides = Annotated[
    list[str] | None,
    typer.Option(
        "--set",
        metavar="KEY=VALUE",
        envvar="LTPS_SET",
        help="Override a key, as in job.step_count=50.",
    ),
]
FaultsPath = Annotated[
    Path | None,
    typer.Option(
        "--faults",
        metavar="FILE",
        parser=parse_path,
        envvar="LTPS_FAULTS",
        help="Inject network faults.",
    ),
]
PortRange = Annotated[
    str | None,
    typer.Option(metavar="FIRST-LAST", envvar="LTPS_PORT_RANGE", help="Bind only these UDP ports."),
]
ForcedResume = Annotated[
    bool,
    typer.Option(
        "--resume",
        envvar="LTPS_RESUME",
        help="Resume even if the job has finished or its inputs have changed.",
    ),
]
Restart = Annotated[
    bool,
    typer.Option(
        "--restart",
        envvar="LTPS_RESTART",
        help="Discard the output directory's earlier run on every host, and start at step 0.",
    ),
]
SECRET_FILE_OPTION = typer.Option(
    metavar="FILE",
    parser=parse_path,
    envvar="LTPS_SECRET_FILE",
    help="The job secret, identical on all hosts.",
)


def validate_selectors(faults: FaultFile, config: JobConfig, source: object) -> FaultFile:
    if problem := faults.find_unknown_selector(config.cluster):
        raise ConfigError(f"{source}: {problem}")
    return faults


def load_faults(path: Path | None, config: JobConfig) -> FaultFile | None:
    return validate_selectors(load_fault_file(path), config, path) if path else None
