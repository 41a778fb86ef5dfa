"""What the commands that read an output directory share."""

import json
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from ltps.analysis.text import escape_control_characters
from ltps.cli.options import parse_path

OutputDirectoryArgument = Annotated[
    Path, typer.Argument(metavar="DIR", parser=parse_path, help="The job's output directory.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def print_json(value: object) -> None:
    """Print ASCII only: terminals also interpret control characters that JSON leaves unescaped."""
    typer.echo(json.dumps(json.loads(msgspec.json.encode(value)), indent=2))


def print_line(text: str) -> None:
    typer.echo(escape_control_characters(text))
