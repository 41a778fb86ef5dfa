import pytest


@pytest.fixture(autouse=True)
def select_bucket_exchange(monkeypatch):
    monkeypatch.setenv("LTPS_EXCHANGE", "buckets")
