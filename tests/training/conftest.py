import gc
from unittest import mock

import pytest


@pytest.fixture(scope="module")
def frozen_heap():
    """As in a worker process, keep the imported modules out of `gc.get_referrers` scans."""
    gc.freeze()
    # PyTorch waits this long for each process of an iterator that only the collector has freed.
    with mock.patch("torch.utils.data._utils.MP_STATUS_CHECK_INTERVAL", 0.3):
        yield
    gc.unfreeze()
