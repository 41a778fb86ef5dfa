from unittest.mock import Mock

import numpy as np
from ltps.exchange.wire.outbox import MAX_COPIED_SIZE, Outbox

from ltps.link.interfaces import ChunkBatch, Priority


def test_callbacks_run_once_if_a_large_batch_is_queued_twice():
    network, on_sent, count = Mock(), Mock(), MAX_COPIED_SIZE // 32 + 1
    network.send_chunks.side_effect = lambda *_, on_sent, **options: on_sent and on_sent()
    outbox = Outbox(network, 1, 1400, uses_parity=False)
    chunks = ChunkBatch(np.zeros((count, 32), np.uint8), np.full(count, 32, np.int32))
    for _ in range(2):
        outbox.add_chunks(b"peer", chunks, Priority.PARAMETERS, on_sent=on_sent)
    outbox.send_pending()
    assert on_sent.call_count == 2
