"""`ltps export`."""

from pathlib import Path
from typing import Annotated

import typer

from ltps.cli.options import parse_path
from ltps.config.loading import ConfigError


def export_model(
    directory: Annotated[
        Path,
        typer.Argument(
            metavar="DIR",
            parser=parse_path,
            help="An output directory, or any that contains stores.",
        ),
    ],
    output_path: Annotated[Path, typer.Argument(metavar="FILE.safetensors", parser=parse_path)],
) -> None:
    """Write the newest saved checkpoint as a plain state_dict, also while the job runs."""
    if not directory.is_dir():
        raise ConfigError(f"{directory}: no such directory")
    if output_path.is_dir():
        raise ConfigError(f"{output_path}: is a directory, expected a file name")

    from ltps.launcher.model_export import export_from_directory

    step = export_from_directory(directory, output_path)
    typer.echo(f"exported step {step} to {output_path}")
