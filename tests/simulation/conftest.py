import pytest

from ltps.coordinator.lost_relays import LostRelayDetector


@pytest.fixture
def undetected_relay_loss(monkeypatch):
    """The generation continues without a lost relay, so only the fences prevent duplicates."""
    monkeypatch.setattr(LostRelayDetector, "record_workers", lambda *arguments: None)
