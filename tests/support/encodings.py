"""A pytest plugin whose fixtures select `transport.encoding` for jobs that do not set it."""

import pytest

from ltps.simulation import scenario
from tests.support import jobs


@pytest.fixture(params=["fp32", "compact"])
def simulated_encoding(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> str:
    """Run a simulated test once per encoding."""
    monkeypatch.setitem(scenario.DEFAULT_SETTINGS, "transport.encoding", request.param)
    return request.param


@pytest.fixture
def compact_jobs(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(jobs.DEFAULT_SETTINGS, "transport.encoding", "compact")
