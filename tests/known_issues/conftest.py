import pytest

from tests.support.jobs import DEFAULT_SETTINGS


@pytest.fixture(autouse=True)
def use_default_encoding(monkeypatch):
    monkeypatch.setitem(DEFAULT_SETTINGS, "transport.encoding", None)
