"""A standby copy equals its shard at every version that it offers, however late its pieces are."""

from collections import deque
from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from ltps.control.clock import ActiveClock
from ltps.control.messages import Placement, RestoreShards
from ltps.control.standby_messages import StandbyData
from ltps.coordinator.placement_standbys import assign_standbys
from ltps.exchange.owner.clipping import ClippingHistory
from ltps.exchange.owner.history import OwnerHistory, VersionHistory
from ltps.exchange.routing import Routing
from ltps.link.interfaces import Peer
from ltps.link.message_codec import decode_message, encode_message
from ltps.server import standby
from ltps.server.rewind import RewindError, RewindSource
from ltps.simulation import create_config
from ltps.tensors import memory_limit, undo_log
from tests.storage import test_moved_rows
from tests.storage.builders import create_states, train_states
from tests.storage.test_undo_log import MODELS, compute_checksums

HISTORY = OwnerHistory(b"", ClippingHistory(), None, {})


def create_server(index, site="a"):
    return Peer(bytes([index]) * 16, ("", index), "server", index, site)


OWNER, STANDBY = create_server(0), create_server(1)


@pytest.fixture(autouse=True)
def use_small_pieces(monkeypatch):
    monkeypatch.setattr(standby, "PIECE_SIZE", 2000)


def run_at_once(function, on_done):
    future = Future()
    future.set_result(function())
    on_done(future, 0)


class ServerPair:
    """Shard 0 of `states` on OWNER, with an interval of 4 steps."""

    def __init__(self, states):
        self.states, self.messages, self.events, self.checksums = states, deque(), [], {}
        config = create_config({"checkpoint.standby_interval_step_count": 4})
        self.clock = ActiveClock(config.cluster)
        contexts = [self.create_context(config, peer) for peer in (OWNER, STANDBY)]
        self.sender = standby.StandbySender(contexts[0], self.clock)
        self.receiver = standby.StandbyReceiver(contexts[1], self.clock)
        self.start_generation(1)

    def create_context(self, config, peer):
        network = SimpleNamespace(
            peer_id=peer.peer_id,
            add_peer=lambda _: None,
            send_message=lambda _, message, *__: self.messages.append(encode_message(message)),
        )
        executor, events = SimpleNamespace(submit=run_at_once), SimpleNamespace()
        events.emit = self.events.append
        return SimpleNamespace(config=config, network=network, executor=executor, events=events)

    def start_generation(self, generation):
        self.generation, routings = generation, [Routing(0, [OWNER], {})]
        placement = Placement(generation, 0, 1, routings, [], [OWNER, STANDBY], 0, None, {0: 1})
        self.sender.update_streams(placement, {0: self.states[0]})
        self.receiver.follow_placement(placement, self.states[0].layout)

    def deliver_messages(self, count=10**6):
        for _ in range(count):
            self.clock.now += 0.01
            self.sender.send_pieces(self.generation)
            if not self.messages:
                return
            if isinstance(message := decode_message(self.messages.popleft()), StandbyData):
                self.receiver.handle_data(OWNER.peer_id, message)
            else:
                self.sender.handle_acknowledgment(message)

    def run_steps(self, steps, message_count=10**6, train=train_states):
        for step in steps:
            self.states[0].undo_log.add_savepoint(step, VersionHistory(HISTORY, [], True), 100)
            self.checksums[step] = compute_checksums(self.states)[0]
            self.sender.send_pieces(self.generation)
            train(self.states, [step])
            self.deliver_messages(message_count)

    def list_versions(self):
        offer = RewindSource(self.generation).create_offer(self.generation + 1, self.receiver)
        return offer.standby_steps.get(0, [])

    def restore_copy(self, version):
        model = self.states[0].layout.model
        request = RestoreShards(9, version, model, [0], None, {}, None, self.generation)
        state = RewindSource(self.generation).restore_shards(request, self.receiver)[0][0]
        assert compute_checksums([state]) == [self.checksums[version]]
        return state


@pytest.mark.parametrize("name", MODELS)
@pytest.mark.parametrize("version", [12, 16])
def test_copy_takes_either_of_two_versions_and_trains_like_its_shard(name, version):
    pair = ServerPair(create_states(1, MODELS[name]))
    pair.run_steps(range(19))
    assert pair.list_versions()[-2:] == [12, 16]
    states = train_states([pair.restore_copy(version)], range(version, 19))
    assert compute_checksums(states) == compute_checksums(pair.states)


def test_copy_follows_rows_that_move():
    pair = ServerPair(create_states(5, test_moved_rows.MODEL, 3))
    pair.run_steps(range(3))
    test_moved_rows.move_all_rows(pair.states)
    pair.run_steps(range(3, 9), train=test_moved_rows.train_moved_states)
    pair.restore_copy(8)


@pytest.mark.parametrize("message_count", [0, 4, 10**6])
def test_stream_continues_after_its_shard_was_rewound(message_count):
    pair = ServerPair(create_states(1, MODELS["growing"]))
    pair.run_steps(range(8))
    pair.run_steps([8], message_count)
    pair.receiver.pause()
    offered = pair.list_versions()
    pair.deliver_messages()
    assert pair.list_versions() == offered
    pair.states[0].undo_log.restore_version(2)
    pair.start_generation(2)
    assert not pair.list_versions()
    pair.run_steps(range(2, 5))
    assert pair.list_versions()[-1] == 4
    assert [event.step for event in pair.events] in ([0, 2], [0, 3])
    pair.restore_copy(4)


def test_slow_copy_skips_versions_and_limits_its_backlog():
    pair = ServerPair(create_states(1, MODELS["expiring"]))
    pair.run_steps(range(8))
    pair.run_steps(range(8, 41), message_count=0)
    assert len(pair.messages) == standby.WINDOW_PIECE_COUNT
    assert len(pair.states[0].stores["3"].snapshots) == 1
    pair.run_steps(range(41, 45))
    assert pair.list_versions()[-2:] == [8, 44]
    pair.restore_copy(44)


def test_checkpoint_version_gets_a_round():
    pair = ServerPair(create_states(1))
    pair.sender.checkpoint_step = 6
    pair.run_steps(range(8))
    with pytest.raises(RewindError, match="step 5 of generation 1 of shard 0 is not in memory"):
        pair.restore_copy(5)
    pair.restore_copy(6)


def test_shard_that_cannot_undo_an_interval_sends_no_rounds(monkeypatch):
    monkeypatch.setattr(undo_log, "MIN_BUDGET_BYTES", 0)
    pair = ServerPair(create_states(1))
    pair.run_steps(range(13))
    assert pair.list_versions() == [0]


def test_server_without_memory_refuses_the_copy_until_it_has_some(monkeypatch):
    pair = ServerPair(create_states(1))
    with monkeypatch.context() as patch:
        patch.setattr(standby, "NEGLIGIBLE_BYTES", 0)
        patch.setattr(memory_limit, "read_memory_limit", lambda: (1 << 30, 10 << 30))
        pair.run_steps(range(5))
    assert not pair.list_versions()
    pair.clock.now += 1
    pair.start_generation(1)
    pair.run_steps(range(5, 9))
    assert [event.step for event in pair.events] == [None, 5]
    pair.restore_copy(8)


def test_standbys_prefer_another_host_then_the_site_then_a_low_load():
    servers = [create_server(index, site) for index, site in enumerate("aaaabbc")]
    hosts = dict(zip(servers, "pqrsttu", strict=True))
    owners = [servers[index] for index in (0, 1, 2, 4, 6)]
    indexes = assign_standbys(owners, servers, hosts, {})
    assert indexes == {0: 3, 1: 3, 2: 3, 3: 6, 4: 5}
    assert assign_standbys(owners, servers, hosts, indexes) == indexes
    remaining = [server for server in servers if server.index != 5]
    assert assign_standbys(owners, remaining, hosts, indexes) == indexes | {4: 0}
    assert assign_standbys(owners[:1], servers[:1], hosts, {}) == {}
