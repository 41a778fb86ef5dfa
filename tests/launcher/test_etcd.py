"""Jobs on a real etcd that is secured, full or down."""

import base64
import contextlib
import select
import socket
import time

import numpy as np
import pytest
import trustme

from ltps.config.loading import ConfigError, load_config
from ltps.coordinator import metadata_etcd
from ltps.coordinator.metadata import MetadataAccessError, MetadataError
from ltps.coordinator.metadata_etcd import COMPACTION_WRITE_COUNT, EtcdMetadataStore
from ltps.coordinator.metadata_etcd_client import EtcdClient, EtcdFiles
from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import ENDLESS_STEP_COUNT, EXACT_SETTINGS, create_script
from tests.support.etcd import EtcdCluster
from tests.support.jobs import run_ltps
from tests.support.ports import find_free_tcp_port

PASSWORD = "hunter2:@/#word"
TOKEN_TTL_S = 2


def post_request(endpoint, path, **request):
    with contextlib.closing(EtcdClient(endpoint, EtcdFiles(), 30)) as client:
        return client.post_request(path, request)


def encode_bytes(data):
    return base64.b64encode(data).decode()


@pytest.fixture(scope="module")
def secured_etcd(tmp_path_factory):
    """The address of an etcd that demands a client certificate and a password, and the files."""
    directory = tmp_path_factory.mktemp("etcd")
    files = EtcdFiles(*(directory / name for name in ("ca.pem", "certificate.pem", "key.pem")))
    authority = trustme.CA()
    certificate = authority.issue_cert("127.0.0.1")
    authority.cert_pem.write_to_path(files.ca)
    certificate.cert_chain_pems[0].write_to_path(files.certificate)
    certificate.private_key_pem.write_to_path(files.key)
    cluster, address = EtcdCluster(directory), f"127.0.0.1:{find_free_tcp_port()}"
    [endpoint] = cluster.endpoints
    cluster.options = [
        f"--listen-client-urls={endpoint},https://{address}",
        *(f"--cert-file={files.certificate}", f"--key-file={files.key}"),
        *(f"--trusted-ca-file={files.ca}", "--client-cert-auth", "--bcrypt-cost=4"),
        f"--auth-token-ttl={TOKEN_TTL_S}",
    ]
    with cluster:
        permission = {"key": encode_bytes(b"/ltps"), "range_end": encode_bytes(b"/ltpt")}
        for name in "root", "trainer":
            post_request(endpoint, "/auth/user/add", name=name, password=PASSWORD)
            post_request(endpoint, "/auth/role/add", name=name)
            post_request(endpoint, "/auth/role/grant", name=name, perm=permission | {"permType": 2})
            post_request(endpoint, "/auth/user/grant", user=name, role=name)
        post_request(endpoint, "/auth/enable")
        yield address, files


def test_job_uses_tls_and_a_password_that_it_never_writes(jobs, secured_etcd):
    address, files = secured_etcd
    settings = {
        "job.step_count": 5,
        "metadata.etcd_endpoints": [f"https://trainer:{PASSWORD}@{address}"],
        **{f"metadata.etcd_{name}_file": path for name, path in files._asdict().items()},
    }
    script = create_script("print(ltps.torch.get_job_config())")
    job_file = jobs.write_job(script, EXACT_SETTINGS | settings)
    job = jobs.run_job(job_file)
    np.testing.assert_array_equal(job.load_model()["weight"], 5)
    run_ltps("report", job.output_directory)
    assert "hunter2" not in job.read_output() + str(job.read_events())
    for path in job.output_directory.rglob("*"):
        assert path.is_dir() or b"hunter2" not in path.read_bytes(), path

    job = jobs.run_job(job_file, output_name="next-night")
    assert job.read_events("generation_started")[0]["first_step"] == 0

    overrides = {"metadata.etcd_endpoints": [f"https://{address}"]}
    job = jobs.run_job(job_file, ExitCode.INVALID_INPUT, overrides=overrides)
    assert "authentication is required" in job.read_output().splitlines()[-1]


@pytest.mark.parametrize(
    ("password", "prefix", "omitted_files", "expected"),
    [
        ("wrong", "/ltps", {}, "check the credentials"),
        (PASSWORD, "/other", {}, "access to metadata.etcd_prefix"),
        (PASSWORD, "/ltps", {"ca": None}, "metadata.etcd_ca_file"),
    ],
)
def test_rejection_names_the_setting(secured_etcd, password, prefix, omitted_files, expected):
    address, files = secured_etcd
    endpoints = [f"https://trainer:{password}@{address}"]
    store = EtcdMetadataStore(endpoints, prefix, 30, files._replace(**omitted_files))
    with contextlib.closing(store), pytest.raises(MetadataAccessError, match=expected):
        store.get_value()


def test_expired_token_is_renewed_from_the_password_file(secured_etcd, tmp_path):
    address, files = secured_etcd
    files = files._replace(password=tmp_path / "password")
    files.password.write_text(PASSWORD + "\n")
    store = EtcdMetadataStore([f"https://trainer@{address}"], "/ltps/token", 30, files)
    with contextlib.closing(store):
        assert store.acquire_lease(b"holder", 300)
        time.sleep(TOKEN_TTL_S + 1.5)
        assert store.compare_and_swap(0, b"value")


@pytest.mark.parametrize("value", ["http://a:{}@host", '["ftp://a:{}@host"]', '[["a:{}@host"]]'])
def test_invalid_endpoint_is_reported_without_its_password(value):
    with pytest.raises(ConfigError, match=r"metadata\.etcd_endpoints.*a:\*\*\*@host"):
        load_config("demo", [f"metadata.etcd_endpoints={value.format(PASSWORD)}"])


def test_compaction_keeps_the_database_within_its_quota(tmp_path):
    value = bytes(20_000)
    quota = 5 * COMPACTION_WRITE_COUNT * len(value)
    with (
        EtcdCluster(tmp_path, options=[f"--quota-backend-bytes={quota}"]) as etcd,
        contextlib.closing(EtcdMetadataStore(etcd.endpoints, "/job", 30)) as store,
    ):
        assert store.acquire_lease(b"holder", 300)
        for version in range(2 * quota // len(value)):
            assert store.compare_and_swap(version, value)


def test_compaction_spares_recent_history_when_every_write_has_a_new_leader(tmp_path):
    def is_compacted(revision):
        try:
            post_request(endpoint, "/kv/range", key="YQ==", revision=revision)
        except MetadataError as error:
            return "has been compacted" in str(error)
        return False

    with EtcdCluster(tmp_path) as etcd:
        [endpoint], revisions = etcd.endpoints, []
        for version in range(2 * COMPACTION_WRITE_COUNT):
            revisions.append(post_request(endpoint, "/kv/put", key="YQ==")["header"]["revision"])
            with contextlib.closing(EtcdMetadataStore([endpoint], "/job", 30)) as store:
                assert store.acquire_lease(b"holder", 300) and store.compare_and_swap(version, b"")
                store.release_lease()
            assert not is_compacted(revisions[-COMPACTION_WRITE_COUNT:][0])
        assert is_compacted(revisions[0])


def test_denied_compaction_is_reported_and_fails_no_write(tmp_path, monkeypatch):
    """Since 3.5.28, etcd denies compaction to a user without the root role."""

    def deny_compaction(self, path, request, send_request=EtcdClient._send_request):
        if path == "/kv/compaction":
            raise self._create_error("etcdserver: permission denied")
        return send_request(self, path, request)

    monkeypatch.setattr(EtcdClient, "_send_request", deny_compaction)
    monkeypatch.setattr(metadata_etcd, "COMPACTION_WRITE_COUNT", 2)
    with EtcdCluster(tmp_path) as etcd:
        warnings = []
        store = EtcdMetadataStore(etcd.endpoints, "/job", 30, report_warning=warnings.append)
        with contextlib.closing(store):
            assert store.acquire_lease(b"holder", 300)
            assert all(store.compare_and_swap(version, b"") for version in range(4))
    assert ["--auto-compaction-retention" in text for text in warnings] == [True]


def test_password_uses_tls_by_default_and_netrc_is_ignored(secured_etcd, tmp_path, monkeypatch):
    address, files = secured_etcd
    (tmp_path / ".netrc").write_text("default login anonymous password other\n")
    monkeypatch.setenv("HOME", str(tmp_path))
    store = EtcdMetadataStore([f"trainer:{PASSWORD}@{address}"], "/ltps/netrc", 30, files)
    with contextlib.closing(store):
        assert store.get_value().version == 0


@pytest.mark.parametrize("variable", ["http_proxy", "HTTPS_PROXY", "all_proxy"])
def test_proxy_receives_no_request(secured_etcd, monkeypatch, variable):
    address, files = secured_etcd
    for name in "no_proxy", "NO_PROXY":
        monkeypatch.delenv(name, raising=False)
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        monkeypatch.setenv(variable, f"http://127.0.0.1:{proxy.getsockname()[1]}")
        monkeypatch.setenv("REQUESTS_CA_BUNDLE", str(files.ca))
        endpoints = [f"{scheme}://trainer:{PASSWORD}@{address}" for scheme in ("http", "https")]
        store = EtcdMetadataStore(endpoints, "/ltps/proxy", 5, files._replace(ca=None))
        with contextlib.closing(store):
            assert store.get_value().version == 0
        assert not select.select([proxy], [], [], 0)[0]


def test_password_is_not_sent_to_an_endpoint_without_tls_unless_the_url_says_http(tmp_path):
    with EtcdCluster(tmp_path) as etcd:
        [endpoint] = etcd.endpoints
        post_request(endpoint.replace("//", "//trainer:secret@"), "/kv/range", key="YQ==")
        with pytest.raises(MetadataError, match="write http://"):
            post_request(endpoint.replace("http://", "trainer:secret@"), "/kv/range", key="YQ==")


def test_full_etcd_is_named(jobs, tmp_path):
    with EtcdCluster(tmp_path / "etcd", options=["--quota-backend-bytes=100000"]) as etcd:
        with pytest.raises(MetadataError, match="space exceeded"):
            post_request(etcd.endpoints[0], "/kv/put", key="YQ==", value=encode_bytes(bytes(10**6)))
        settings = {"metadata.etcd_endpoints": etcd.endpoints, "cluster.stall_timeout_s": 5}
        job = jobs.run_job(jobs.write_job(create_script(), settings), ExitCode.STALLED)
    assert "etcd is full" in job.read_output().splitlines()[-1]


def test_every_host_names_an_etcd_outage(jobs, tmp_path):
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"metadata.etcd_endpoints": etcd.endpoints, "job.step_count": ENDLESS_STEP_COUNT}
        job_file = jobs.write_job(create_script(), settings | {"cluster.stall_timeout_s": 20})
        coordinator = jobs.start_node(job_file, "coordinator", run_coordinator=True)
        cluster = jobs.start_node(job_file, "cluster", worker_count=2, server_count=2)
        coordinator.wait_for_event("node_joined")
    for host in coordinator, cluster:
        host.wait_for_exit(ExitCode.STALLED)
        assert f"etcd at {etcd.endpoints[0]}" in host.read_output().splitlines()[-1]
