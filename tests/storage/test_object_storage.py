"""Exports and warm starts with URLs, against a real S3 server."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
from pathlib import Path

import fsspec
import numpy as np
import pytest
from safetensors.numpy import load, load_file, save

from ltps.checkpoint.object_storage import ObjectStorage, StorageError
from ltps.checkpoint.warm_start.remote_source import RemoteSource
from ltps.config.loading import ConfigError, load_config
from ltps.config.schema import JobConfig
from ltps.exchange.assignment import ExitCode
from ltps.launcher.addresses import LOOPBACK_HOST
from tests.support.jobs import LTPS_COMMAND, TIMEOUT_S, JobRunner, run_ltps
from tests.support.s3 import S3Server
from tests.support.scripts import BEST_SCORE, SINGLE_WORKER, run_with_rollback, write_job

SCRIPT = """
model = UseCounts(3)
model.table = nn.Embedding(int(os.environ.get("ROW_COUNT", 10)), 64, sparse=True)
with Trainer(model, SGD(model.parameters(), 1.0)) as trainer:
    for epoch in range(2):
        for index in trainer.iterate_batches(range(3)):
            trainer.minimize_loss(model(index))
        if not trainer.is_skipping:
            trainer.average_metrics({"score": -epoch})
"""
"""It adds 2 to each count, and 1 until its best checkpoint."""
SETTINGS = SINGLE_WORKER | {"cluster.shard_count": 2}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with S3Server(tmp_path_factory.mktemp("s3")) as server, pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith(("AWS_", "FSSPEC_"))]:
            patch.delenv(name)
        for name, value in server.environment.items():
            patch.setenv(name, value)
        server.open_client().mkdir("models")
        yield server


@pytest.fixture(scope="module")
def first_night(server, tmp_path_factory):
    """A finished job's output directory, which is also at s3://models/first."""
    with JobRunner(tmp_path_factory.mktemp("first")) as jobs:
        job = jobs.run_job(write_job(jobs, SCRIPT, SETTINGS | BEST_SCORE))
    server.open_client().put(str(job.output_directory), "models/first", recursive=True)
    return job.output_directory


def assert_no_credentials(server, directory):
    for path in filter(Path.is_file, directory.rglob("*")):
        data = path.read_bytes()
        assert server.secret_key.encode() not in data and server.access_key.encode() not in data


def test_export_starts_a_job_whose_resume_notices_only_a_replacement(server, first_night, jobs):
    url, client = "s3://models/exports/night 1.safetensors", server.open_client()
    assert run_ltps("export", first_night, url).stdout == f"exported step 6 to {url}\n"
    assert client.cat_file(url) == (first_night / "model.safetensors").read_bytes()
    (temporary_directory := jobs.directory / "temporary").mkdir()
    job_file = write_job(jobs, SCRIPT, SETTINGS | {"job.initial_state": url})
    options = {"environment": {"TMPDIR": str(temporary_directory)}}
    job = jobs.run_job(job_file, overrides={"job.step_count": 2}, **options)
    assert job.load_model()["counts"].tolist() == [3, 3, 2]
    assert f"starting from job.initial_state {url}" in job.read_output()
    assert not list(temporary_directory.glob("ltps-warm-start-*"))

    client.copy("models/first/best/model.safetensors", url)
    assert "warm start" in jobs.run_job(job_file, ExitCode.INVALID_INPUT).read_output()
    client.rm_file(url)
    model = jobs.run_job(job_file).load_model()
    assert model["counts"].tolist() == [4, 4, 4]
    expected = load_file(first_night / "model.safetensors")["table.weight"]
    np.testing.assert_array_equal(model["table.weight"], expected)
    assert_no_credentials(server, jobs.directory)


def test_only_the_coordinator_host_reads_a_checkpoint(server, first_night, jobs):
    job_file = write_job(jobs, SCRIPT, SETTINGS | {"job.initial_checkpoint": "s3://models/first/"})
    job = jobs.start_node(job_file, "leader", run_coordinator=True, server_count=2)
    environment = {"AWS_SECRET_ACCESS_KEY": "invalid"}
    worker = jobs.start_node(job_file, "worker", worker_count=1, environment=environment)
    job.wait_for_exit(), worker.wait_for_exit()
    assert job.load_model()["counts"].tolist() == [4, 4, 4]
    assert_no_credentials(server, jobs.directory)


def test_server_that_is_lost_before_the_first_checkpoint_gets_the_download(
    server, first_night, jobs
):
    script = SCRIPT.replace("for epoch", "wait_for_fault()\n    for epoch")
    job = run_with_rollback(jobs, script, {"job.initial_checkpoint": "s3://models/first/best"})
    assert job.load_model()["counts"].tolist() == [3, 3, 3]


def list_downloaded_tensors(url, is_checkpoint):
    with RemoteSource(url, is_checkpoint).download() as path:
        paths = (item for item in path.parent.rglob("*.safetensors") if item.stat().st_size)
        return {str(item.relative_to(path.parent)): item.read_bytes() for item in paths}


@pytest.mark.parametrize(("name", "step"), [("", 6), ("/best", 3)])
def test_one_intact_replica_of_each_part_is_downloaded(server, first_night, name, step):
    files = list_downloaded_tensors(f"s3://models/first{name}", is_checkpoint=True)
    names = sorted(key.partition(f"-step-{step}/")[2] for key in files)
    assert names == ["shard-0.safetensors", "shard-1.safetensors", "workers.safetensors"]

    client, url = server.open_client(), f"s3://models/corrupt-{step}"
    client.put(str(first_night), url, recursive=True)
    key = next(key for key in files if key.endswith("shard-0.safetensors"))
    client.pipe_file(f"{url}/{key.removeprefix('first/')}", b"corrupt")
    downloaded = list_downloaded_tensors(url + name, is_checkpoint=True)
    assert set(downloaded.values()) == {b"corrupt", *files.values()}


@pytest.mark.parametrize("name", ["", "/model.safetensors.index.json"])
def test_only_the_files_of_an_index_are_downloaded(server, name):
    files = {f"{key}.safetensors": save({key: np.ones(2, np.float32)}) for key in "abc"}
    index = {"weight_map": {key: f"{key}.safetensors" for key in "ab"}}
    files["model.safetensors.index.json"] = json.dumps(index).encode()
    server.open_client().pipe({f"models/sharded/{key}": data for key, data in files.items()})
    downloaded = list_downloaded_tensors(f"s3://models/sharded{name}", is_checkpoint=False)
    assert {key for data in downloaded.values() for key in load(data)} == {"a", "b"}


@pytest.mark.parametrize(
    ("key", "url", "environment", "message"),
    [
        ("initial_state", "s3://models/absent", {}, "no such object or prefix"),
        ("initial_state", "s3://models/first/launch.json", {}, "not the JSON index"),
        ("initial_checkpoint", "s3://models/first/logs", {}, "in s3://models/first/logs"),
        ("initial_checkpoint", "s3://models/first", {"AWS_ACCESS_KEY_ID": "other"}, "Permission"),
    ],
)
def test_unusable_source_is_refused(server, first_night, jobs, key, url, environment, message):
    job_file = write_job(jobs, SCRIPT, SETTINGS | {f"job.{key}": url})
    job = jobs.run_job(job_file, ExitCode.INVALID_INPUT, environment=environment)
    last_line = job.read_output().splitlines()[-1]
    assert f"job.{key} {url}: " in last_line and message in last_line
    assert_no_credentials(server, jobs.directory)


@contextlib.contextmanager
def forward_until(server, byte_count):
    """Yield an endpoint that stops forwarding after `byte_count` bytes, and an event for that."""
    is_stopped, counts, connections = threading.Event(), [], []

    def forward_data(source, target, is_counted):
        with contextlib.suppress(OSError):
            while sum(counts) < byte_count and (
                data := source.recv(min(1 << 20, byte_count // 100))
            ):
                target.sendall(data)
                counts.append(len(data) * is_counted)
        if sum(counts) >= byte_count:
            is_stopped.set()

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                pair = listener.accept()[0], socket.create_connection((LOOPBACK_HOST, server.port))
                connections.extend(pair)
                for arguments in (*pair, True), (*reversed(pair), False):
                    threading.Thread(target=forward_data, args=arguments, daemon=True).start()

    with socket.create_server((LOOPBACK_HOST, 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield f"http://{LOOPBACK_HOST}:{listener.getsockname()[1]}", is_stopped
        for connection in listener, *connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()


def test_killed_upload_leaves_the_earlier_object(server, first_night, jobs):
    environment = {"ROW_COUNT": "430000"}  # 110 MB, so that the upload has several parts.
    large = jobs.run_job(write_job(jobs, SCRIPT, SETTINGS), environment=environment)
    url, client = "s3://models/replaced/model.safetensors", server.open_client()
    client.pipe_file(url, b"earlier")
    (temporary_directory := jobs.directory / "temporary").mkdir()
    for directory, byte_count in (first_night, 3000), (large.output_directory, 105_000_000):
        with forward_until(server, byte_count) as (endpoint, is_stopped):
            environment = {"AWS_ENDPOINT_URL": endpoint, "TMPDIR": str(temporary_directory)}
            command = [*LTPS_COMMAND, "export", directory, url]
            with subprocess.Popen(command, env=os.environ | environment) as process:
                has_stopped = is_stopped.wait(TIMEOUT_S)
                process.kill()
        assert has_stopped and client.cat("models/replaced", recursive=True, on_error="omit") == {
            url.removeprefix("s3://"): b"earlier"
        }
        assert not list(temporary_directory.glob("ltps-export-*"))
    run_ltps("export", large.output_directory, url)
    assert client.cat_file(url) == (large.output_directory / "model.safetensors").read_bytes()
    shutil.rmtree(large.output_directory)


def test_failed_upload_to_another_file_system_leaves_the_earlier_file(tmp_path, monkeypatch):
    (source := tmp_path / "source").write_bytes(b"first")
    storage, target = ObjectStorage(f"local://{tmp_path}/a/model"), tmp_path / "a" / "model"
    storage.upload_file(source)

    def write_partly(_, local_path, path):
        Path(path).write_bytes(b"part")
        assert target.read_bytes() == b"first"
        raise ConnectionError("the header has sample-secret")

    monkeypatch.setenv("SAMPLE_SECRET", "sample-secret\n")
    monkeypatch.setattr(fsspec.get_filesystem_class("local"), "put_file", write_partly)
    with pytest.raises(StorageError, match=r"^ConnectionError: the header has \*\*\*$"):
        storage.upload_file(source)
    assert [path.read_bytes() for path in target.parent.iterdir()] == [b"first"]


@pytest.mark.parametrize(
    ("url", "exit_code", "message"),
    [
        ("s3://absent/model.safetensors", 1, "bucket does not exist"),
        ("s3://models", 2, "is a directory"),
        ("s3://id:sample/secret@models/model.safetensors", 2, "has a password or a query"),
        ("unknown://models/model.safetensors", 2, "unknown:// is not available"),
    ],
)
def test_invalid_target_is_refused(server, first_night, url, exit_code, message):
    [line] = run_ltps("export", first_night, url, expected_exit_code=exit_code).stderr.splitlines()
    assert message in line and "sample" not in line


def test_missing_package_names_the_extra(monkeypatch):
    monkeypatch.setitem(sys.modules, "s3fs", None)
    with pytest.raises(ConfigError, match=r"s3:// requires ltps to be installed with \[storage]"):
        ObjectStorage("s3://models/model.safetensors")


def test_configuration_keeps_urls_and_paths_apart(tmp_path):
    for text, expected in ("s3://models/a", "s3://models/a"), (f"file://{tmp_path}", tmp_path):
        config = load_config("demo", [f"job.initial_state={text}"])
        assert config.job.initial_state == expected
        assert JobConfig.model_validate_json(config.model_dump_json()) == config
    with pytest.raises(ConfigError, match="password or a query") as error:
        load_config("demo", ["job.initial_checkpoint=s3://models/a?signature=sample"])
    assert "sample" not in str(error.value)
