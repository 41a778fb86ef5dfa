"""Fixtures and settings that all tests share."""

from collections.abc import Iterator
from pathlib import Path

import hypothesis
import pytest

from ltps.launcher.runtime import configure_environment

configure_environment()

from tests.support.jobs import JobRunner  # noqa: E402  (imports NumPy)

# Fixed examples and no time limits. `--hypothesis-profile=default` draws random examples.
hypothesis.settings.load_profile("ci")


@pytest.fixture
def jobs(tmp_path: Path) -> Iterator[JobRunner]:
    with JobRunner(tmp_path) as runner:
        yield runner
