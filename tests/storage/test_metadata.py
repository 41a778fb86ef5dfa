import base64
import contextlib
import os
import signal
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

from ltps.coordinator.metadata import MetadataError
from ltps.coordinator.metadata_etcd import EtcdMetadataStore
from ltps.coordinator.metadata_sqlite import SqliteMetadataStore
from tests.support.etcd import EtcdCluster

LEASE_DURATION_S = 300


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture(params=["sqlite", "etcd"])
def stores(request, tmp_path):
    """Eight clients of one metadata store."""
    if request.param == "sqlite":
        clients = [SqliteMetadataStore(tmp_path / "new" / "metadata.db") for _ in range(8)]
    else:
        endpoints, prefix = request.getfixturevalue("etcd").endpoints, uuid.uuid4().hex
        clients = [EtcdMetadataStore(endpoints * 2, prefix, timeout_s=30) for _ in range(8)]
    yield clients
    for client in clients:
        client.close()


def acquire_lease(store):
    return store.acquire_lease(b"holder", LEASE_DURATION_S)


def retry_until_true(operation, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(MetadataError):
            if operation():
                return
        time.sleep(0.05)
    raise TimeoutError(f"the operation did not succeed within {timeout_s} s")


def test_write_requires_the_lease_and_the_version(stores):
    leader, standby = stores[:2]
    assert leader.get_value() == (0, b"")
    assert not leader.compare_and_swap(0, b"no lease")
    assert acquire_lease(leader) and acquire_lease(leader) and leader.renew_lease()
    assert not acquire_lease(standby) and not standby.renew_lease()
    standby.release_lease()
    assert leader.compare_and_swap(0, b"\x00\xff")
    assert not leader.compare_and_swap(0, b"\x00\xff")
    assert not standby.compare_and_swap(1, b"no lease")
    assert standby.get_value() == (1, b"\x00\xff")

    leader.release_lease()
    assert acquire_lease(standby)
    assert not leader.compare_and_swap(1, b"released")
    assert standby.compare_and_swap(1, b"")
    assert leader.get_value() == (2, b"")


def test_concurrent_candidates_elect_one_leader(stores):
    with ThreadPoolExecutor(len(stores)) as pool:
        for _ in range(5):
            results = list(pool.map(acquire_lease, stores))
            assert sum(results) == 1
            assert [store.renew_lease() for store in stores] == results
            stores[results.index(True)].release_lease()


def test_sqlite_lease_ends_with_its_process(tmp_path):
    code = (
        "import pathlib, sys\n"
        "from ltps.coordinator.metadata_sqlite import SqliteMetadataStore\n"
        "store = SqliteMetadataStore(pathlib.Path(sys.argv[1]))\n"
        "print(store.acquire_lease(b'', 300) and store.compare_and_swap(0, b'saved'), flush=True)\n"
        "input()"
    )
    command = [sys.executable, "-c", code, tmp_path / "metadata.db"]
    with contextlib.closing(SqliteMetadataStore(tmp_path / "metadata.db")) as store:
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
            assert holder.stdout.readline() == b"True\n"
            assert not acquire_lease(store)
            holder.kill()
        assert acquire_lease(store)
        assert store.get_value() == (1, b"saved")


@pytest.mark.parametrize("retained_size", [0, 100, 4096])
def test_corrupt_sqlite_database_restarts_empty(tmp_path, retained_size):
    path = tmp_path / "metadata.db"
    with contextlib.closing(SqliteMetadataStore(path)) as store:
        assert acquire_lease(store) and store.compare_and_swap(0, b"lost")
        path.write_bytes(path.read_bytes()[:retained_size] + b"corrupt" * 100)
        assert store.get_value() == (0, b"")
        assert store.compare_and_swap(0, b"recovered")


@pytest.mark.parametrize("stores", ["etcd"], indirect=True)
def test_expired_etcd_lease_fences_its_holder(stores):
    paused, standby = stores[:2]
    retry_until_true(lambda: paused.acquire_lease(b"paused", 2))
    retry_until_true(lambda: acquire_lease(standby))
    assert not paused.compare_and_swap(0, b"stale")
    assert not paused.renew_lease()
    paused.release_lease()
    assert standby.compare_and_swap(0, b"current")


@pytest.mark.parametrize("stores", ["etcd"], indirect=True)
def test_etcd_write_with_a_lost_response_succeeds_once(stores, monkeypatch):
    post = requests.Session.post

    def post_and_time_out(*arguments, **options):
        monkeypatch.undo()
        post(*arguments, **options)
        raise requests.Timeout("response lost")

    assert acquire_lease(stores[0])
    monkeypatch.setattr(requests.Session, "post", post_and_time_out)
    assert stores[0].compare_and_swap(0, b"once")
    assert stores[0].get_value() == (1, b"once")


def test_etcd_lease_survives_the_loss_of_each_member(tmp_path):
    with (
        EtcdCluster(tmp_path, member_count=3) as cluster,
        contextlib.closing(EtcdMetadataStore(cluster.endpoints, "/job")) as store,
    ):

        def write_value(value):
            retry_until_true(store.renew_lease)
            retry_until_true(lambda: store.compare_and_swap(store.get_value().version, value))
            retry_until_true(lambda: store.get_value().value == value)

        retry_until_true(lambda: acquire_lease(store))
        cluster.processes[0].send_signal(signal.SIGSTOP)
        write_value(b"paused")
        for index in range(3):
            cluster.kill_member(index)
            write_value(b"killed %d" % index)
            cluster.start_member(index)

        cluster.kill_member(0)
        cluster.kill_member(1)
        with pytest.raises(MetadataError, match=cluster.endpoints[2]):
            store.renew_lease()


def test_value_may_exceed_the_request_limit_of_etcd(etcd):
    prefix = uuid.uuid4().hex
    leader, standby = (EtcdMetadataStore(etcd.endpoints, prefix, timeout_s=30) for _ in range(2))
    large, other = os.urandom(4 << 20), os.urandom(2 << 20)

    def count_chunks():
        key, end = (base64.b64encode(f"{prefix}/chunks{c}".encode()).decode() for c in "/0")
        request = {"key": key, "range_end": end, "count_only": True}
        response = requests.post(f"{etcd.endpoints[0]}/v3/kv/range", json=request, timeout=30)
        return int(response.json().get("count", 0))

    with contextlib.closing(leader), contextlib.closing(standby):
        assert acquire_lease(leader)
        values = [(large, 17), (large, 17), (other, 9), (b"ltps-chunks:0:1", 1), (b"small", 0)]
        for version, (value, chunk_count) in enumerate(values):
            assert leader.compare_and_swap(version, value)
            assert not leader.compare_and_swap(version, other[::-1])
            assert standby.get_value() == (version + 1, value)
            assert count_chunks() == chunk_count
