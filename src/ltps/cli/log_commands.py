"""What the commands that read an output directory share."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

OutputDirectoryArgument = Annotated[
    Path, typer.Argument(metavar="DIR", help="The job's output directory.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def print_json(value: object) -> None:
    typer.echo(msgspec.json.format(msgspec.json.encode(value)))
