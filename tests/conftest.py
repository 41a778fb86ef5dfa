"""Fixtures and settings that all tests share."""

import gc
import random
import sys
import zlib
from collections.abc import Iterator
from pathlib import Path

import hypothesis
import pytest

from ltps.launcher.runtime import configure_environment

configure_environment()

import numpy as np  # noqa: E402

from tests.support.jobs import JobRunner  # noqa: E402
from tests.support.ordering import order_tests  # noqa: E402

# Fixed examples and no time limits. `--hypothesis-profile=default` draws random examples.
hypothesis.settings.load_profile("ci")

pytest_plugins = ["tests.support.encodings", "tests.support.live_logs", "tests.support.quick_tests"]


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    if config.getoption("loadgroup", False):
        order_tests(items)


@pytest.fixture
def jobs(tmp_path: Path) -> Iterator[JobRunner]:
    with JobRunner(tmp_path) as runner:
        yield runner


def pytest_runtest_setup(item: pytest.Item) -> None:
    """No test depends on the random numbers or the Trainers of earlier ones in its process."""
    seed = zlib.crc32(item.name.encode())
    random.seed(seed)
    np.random.seed(seed)
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(seed)
    if module := sys.modules.get("ltps.torch.validation.pooled_metrics"):
        module._current = None


def pytest_collection_finish():
    gc.collect()
    gc.freeze()  # As in a worker, a Trainer's scan of the heap then omits the imported modules.
