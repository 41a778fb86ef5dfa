import gc

import pytest


@pytest.fixture(scope="module")
def frozen_heap():
    """As in a worker process, keep the imported modules out of `gc.get_referrers` scans."""
    gc.freeze()
    yield
    gc.unfreeze()
