"""The simulator's failing seeds. journal/failing-seeds.md has their causes."""

import pytest

from ltps.simulation.__main__ import run_seed
from tests.known_issues.support import mark_known_issue

SEEDS = {
    "deadline": ["1103520", "1400842", "1302698 --relays", "71001292 --sequential"],
    "unexplained": [
        "50008016 --sequential --restarts --relays",
        "50016176 --sequential --restarts --relays",
        "77002266 --homes --relays",
    ],
    "unread": ["77003947 --restarts"],
    "oracle": ["77004785 --homes --restarts --relays"],
}
"""Arguments of `python -m ltps.simulation`, by the kind of failure."""


@mark_known_issue("any change of timing can move a seed off its fault", strict=False)
@pytest.mark.parametrize(
    "arguments",
    [pytest.param(item, id=f"{kind}:{item}") for kind, items in SEEDS.items() for item in items],
)
def test_seed_keeps_the_promises(arguments):
    seed, *options = arguments.split(" --")
    names = {"sequential": "is_sequential", "homes": "has_row_moves"}
    flags = {names.get(option, f"has_{option}"): True for option in options}
    violations, _ = run_seed(int(seed), **flags)
    assert violations == []
