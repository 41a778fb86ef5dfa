"""An authenticated payload that disagrees with its header or the model changes no value."""

import contextlib

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from ltps.exchange.wire.messages import HopState
from ltps.exchange.wire.payloads import (
    FIRST_TILE,
    SHARED,
    Keys,
    Level,
    Reply,
    Request,
    Stage,
    TileValues,
)
from ltps.exchange.worker.worker import WorkerExchange
from ltps.tensors.codec import FP32
from tests.exchange.scripted_server import BUCKETS, ROW_COUNT, ScriptedServer
from tests.exchange.support import (
    GENERATION,
    TABLE_SEGMENT,
    build_payload,
    create_context,
    create_layout,
)

ROW = np.ones(64, np.float32).tobytes()
REFUSALS = ValueError, LookupError, msgspec.ValidationError
INVALID_KEYS = [
    *(
        Keys.from_arrays(np.array([TABLE_SEGMENT, segment]), np.array([3, row_id]))
        for segment, row_id in [(1, -1), (1, 2 * ROW_COUNT), (1, 2**40), (1, -(2**63))]
    ),
    *(Keys.from_arrays(np.array([TABLE_SEGMENT, item]), np.array([3, 0])) for item in (0, 2, -1)),
    Keys(2, bytes([1, 1]), bytes([3])),
    Keys(2, bytes([1, 1]), bytes([3, 4, 5])),
    Keys(2, bytes([1]), bytes([3, 4])),
]


def assert_gradient_is_refused(bucket, data, **fields):
    server = ScriptedServer([1])
    (worker,) = server.clients
    with pytest.raises(REFUSALS):
        server.deliver_payload(
            worker, replace(server.create_header(worker, 1, bucket), **fields), data
        )
    assert not any(server.read_values(item).any() for item in BUCKETS)


@pytest.mark.parametrize("keys", INVALID_KEYS)
def test_keys_outside_the_tables_are_refused(keys):
    assert_gradient_is_refused(SHARED, 2 * ROW, keys=keys)
    server = ScriptedServer([1])
    with pytest.raises(ValueError, match=r"no table with a row|are not 2 integers"):
        server.deliver_payload(server.clients[0], Request(1, 0, False, keys), b"")


@pytest.mark.parametrize(
    ("data", "fields"),
    [
        ((ROW_COUNT - 1) * ROW, {}),
        (ROW_COUNT * ROW + ROW[:4], {}),
        (8 * ROW, {"selection": b"\xff"}),
        (ROW_COUNT * ROW, {"step": -1}),
        (ROW_COUNT * ROW, {"bucket": FIRST_TILE + 1}),
        (ROW_COUNT * ROW, {"encodings": bytes([FP32 + 1] * ROW_COUNT)}),
        (ROW_COUNT * ROW, {"encodings": bytes([FP32] * (ROW_COUNT - 1))}),
        (ROW_COUNT * ROW + ROW, {"encodings": bytes([FP32] * ROW_COUNT)}),
        (ROW_COUNT * ROW + ROW, {"keys": Keys(1, b"\1", b"\3")}),
    ],
    ids=range(9),
)
def test_tile_gradient_that_disagrees_with_its_header_is_refused(data, fields):
    server = ScriptedServer([1])
    header = replace(server.create_header(server.clients[0], 1, FIRST_TILE), **fields)
    with pytest.raises(REFUSALS):
        server.deliver_payload(server.clients[0], header, data)
    assert not server.read_values(FIRST_TILE).any()


def test_gradient_of_an_unknown_request_is_refused():
    assert_gradient_is_refused(SHARED, ROW, requests=[0], keys=None)


class ScriptedWorker:
    """It has requested nine rows for step 0."""

    def __init__(self):
        self._context = create_context(create_layout(100, 64, 2), encoding="fp32")
        self._server_id = self._context.assignment.shard_servers[0].peer_id
        self.exchange = WorkerExchange(self._context, is_initial=True, script_generation=1)
        state = HopState(GENERATION, 0, Level.FORWARDER, {}, -1, [])
        self.exchange.handle_message(self._server_id, state)
        self.lookup = self.exchange.request_rows(0, {"table": np.arange(9)})["table"]
        self.exchange.send_pending(0.0)

    def deliver_payload(self, payload):
        tag = self._context.get_gradient_tag(Level.FORWARDER, 0, 0)
        self.exchange.handle_payload(self._server_id, tag, payload)


REPLY = Reply(0, 0, 0, Stage.FINAL, None, 0, bytes(2))
TILE = TileValues(FIRST_TILE, 0, 0, None)


def test_valid_payloads_reach_a_worker():
    worker = ScriptedWorker()
    worker.deliver_payload(build_payload(REPLY, 9 * ROW))
    worker.deliver_payload(build_payload(TILE, 2 * ROW))
    assert worker.lookup.gather_rows(np.arange(9)).tobytes() == 9 * ROW
    assert worker.exchange.get_oldest_version() == 0


@pytest.mark.parametrize(
    ("header", "row_count"),
    [
        (REPLY, 8),
        (REPLY, 10),
        (replace(REPLY, selection=b"\xff"), 8),
        (replace(REPLY, selection=b"\xff\0"), 8),
        (replace(REPLY, private_marks=b""), 9),
        (replace(REPLY, number=-1), 9),
        (replace(REPLY, number=1), 9),
        (TILE, 1),
        (TILE, 3),
        (replace(TILE, base_version=-1), 2),
    ],
)
def test_worker_refuses_values_that_disagree_with_their_header(header, row_count):
    worker = ScriptedWorker()
    with pytest.raises(REFUSALS):
        worker.deliver_payload(build_payload(header, row_count * ROW))
    assert worker.lookup.gather_rows(np.arange(9)) is None
    assert worker.exchange.get_oldest_version() == -1


def test_reply_with_a_random_header_gives_its_own_values_or_none():
    generator, data = np.random.default_rng(0), np.arange(9 * 64, dtype=np.float32).tobytes()
    accepted_count = 0
    for _ in range(1000):
        worker, payload = ScriptedWorker(), build_payload(REPLY, data)
        payload[generator.integers(len(payload) - len(data))] = generator.integers(256)
        with contextlib.suppress(*REFUSALS, msgspec.DecodeError):
            worker.deliver_payload(payload)
        if (rows := worker.lookup.gather_rows(np.arange(9))) is not None:
            accepted_count += 1
            assert rows.tobytes() == data
    assert 100 < accepted_count < 900
