"""The order of a parallel run with `--dist loadgroup`: an even load, and short tests last."""

import zlib

import pytest

LONG_TEST_DIRECTORIES = {
    "analysis",
    "integrations",
    "known_issues",
    "promises",
    "quality",
    "recovery",
    "tables",
}
"""Those with tests that take a minute."""


def uses_module_fixture(item: pytest.Function) -> bool:
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in definitions)


def compute_start_fraction(item: pytest.Function) -> float:
    """Spread the tests of each file, so that its CPU-bound jobs do not all run at once."""
    max_fraction = 0.9 if "jobs" in item.fixturenames else 1.0
    if item.path.parent.name in LONG_TEST_DIRECTORIES:
        max_fraction = 0.6
    return max_fraction * zlib.crc32(item.nodeid.encode()) / 2**32


def order_tests(items: list[pytest.Function]) -> None:
    """Tests that share a module's fixture form a group, which one process runs in file order."""
    for item in filter(uses_module_fixture, items):
        item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(key=lambda item: 0 if uses_module_fixture(item) else compute_start_fraction(item))
