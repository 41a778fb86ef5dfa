"""`ltps faults`."""

import json
from pathlib import Path
from typing import Annotated

import typer

from ltps.cli.options import load_faults, parse_path, validate_selectors
from ltps.config.loading import ConfigError, parse_assignment, validate_document
from ltps.launcher.fault_state import collect_selectors, read_active_faults, write_active_faults
from ltps.launcher.launch_record import find_running_job
from ltps.launcher.output import print_error
from ltps.link.transport.faults_file import FaultFile, FaultRule
from ltps.logs.event_log import list_logs


def change_faults(
    directory: Annotated[
        Path,
        typer.Argument(
            metavar="DIR", parser=parse_path, help="The output directory on a coordinator's host."
        ),
    ],
    path: Annotated[
        Path | None,
        typer.Argument(
            metavar="[FILE]", parser=parse_path, help="Replace all rules with this fault file's."
        ),
    ] = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="KEY=VALUE", help="Add one rule with these keys."),
    ] = None,
    clear: Annotated[bool, typer.Option("--clear", help="Remove all rules first.")] = False,
) -> None:
    """Show or change a running job's fault rules. Rule times count from the job's first step."""
    if (record := find_running_job(directory)) is None:
        raise ConfigError(f"{directory}: no job is running in this directory")
    active_faults = FaultFile.model_validate_json(read_active_faults(directory) or "{}")
    faults = load_faults(path, record.config) or (FaultFile() if clear else active_faults)
    if assignments:
        rule = validate_document(FaultRule, dict(map(parse_assignment, assignments)), "--set")
        faults = validate_selectors(FaultFile(rule=[*faults.rule, rule]), record.config, "--set")
    if faults is not active_faults:
        write_active_faults(directory, faults)
        has_relays = any(name.startswith("relay-") for name in list_logs(directory))
        new_selectors = collect_selectors(faults) - collect_selectors(active_faults)
        if has_relays and any(selector.startswith("worker") for selector in new_selectors):
            print_error(
                "warning: a worker with a relay sends only control messages itself; select "
                '"relay" or a site, or select the worker in the --faults file of `ltps run`'
            )
    for rule in faults.rule:
        typer.echo("[[rule]]")
        for key, value in rule.model_dump(exclude_defaults=True).items():
            typer.echo(f"{key} = {json.dumps(value, ensure_ascii=False)}")
    if not faults.rule:
        typer.echo("# no fault rules")
