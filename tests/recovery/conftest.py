import pytest


@pytest.fixture(autouse=True)
def use_compact_encoding(compact_jobs):
    """It has more state to recover. Tests that compare values select the default encoding."""
