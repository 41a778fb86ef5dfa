"""`ltps export`."""

import re
from pathlib import Path
from typing import Annotated

import typer

from ltps.cli.options import parse_path
from ltps.config.loading import ConfigError, parse_path_or_url


def export_model(
    directory: Annotated[
        Path,
        typer.Argument(
            metavar="DIR",
            parser=parse_path,
            help="An output directory, or any that contains stores.",
        ),
    ],
    target: Annotated[
        str, typer.Argument(metavar="FILE.safetensors", help="A path, or a URL such as s3://...")
    ],
) -> None:
    """Write the newest saved checkpoint as a plain state_dict, also while the job runs."""
    if not directory.is_dir():
        raise ConfigError(f"{directory}: no such directory")
    location = parse_path_or_url(target, "FILE.safetensors")
    is_url = isinstance(location, str)
    if re.search(r"(/|://[^/]*)$", target) if is_url else Path(location).is_dir():
        raise ConfigError(f"{location}: is a directory, expected a file name")

    from ltps.launcher.model_export import export_from_directory, export_to_url

    if isinstance(location, str):
        step = export_to_url(directory, location)
    else:
        step = export_from_directory(directory, location)
    typer.echo(f"exported step {step} to {location}")
