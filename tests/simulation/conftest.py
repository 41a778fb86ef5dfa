import pytest

from ltps.coordinator.lost_relays import LostRelayDetector
from ltps.coordinator.partial_batches import PartialBatchDetector
from ltps.simulation.counter_oracle import CounterOracle


@pytest.fixture
def undetected_relay_loss(monkeypatch):
    """The generation continues without a lost relay, so only the fences prevent duplicates."""
    monkeypatch.setattr(LostRelayDetector, "record_workers", lambda *arguments: None)
    monkeypatch.setattr(PartialBatchDetector, "handle_report", lambda *arguments: None)
    monkeypatch.setattr(CounterOracle, "check_partial_batches", lambda *arguments: None)


@pytest.fixture(autouse=True)
def use_each_encoding(simulated_encoding):
    pass
