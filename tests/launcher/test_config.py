"""Job files and command options."""

import datetime
import re
from pathlib import Path
from typing import get_type_hints

import pytest

from ltps.cli.main import create_app
from ltps.cli.options import parse_path
from ltps.config.loading import ConfigError, load_config
from ltps.config.removed_keys import UPGRADE_STEPS
from ltps.config.schema import JobConfig, parse_stop_time
from ltps.launcher.foreground import ForegroundJob
from tests.support.jobs import run_ltps

JOB_TEXT = '[job]\nscript = "träin.py"\n[cluster]\nworker_count = 2\nshard_count = 1\n'


@pytest.fixture
def job_file(tmp_path):
    directory = tmp_path / "día 地图"
    directory.mkdir()
    (directory / "träin.py").touch()
    (directory / "job.toml").write_text(JOB_TEXT)
    return directory / "job.toml"


def test_accepts_bom_crlf_and_non_ascii_paths(job_file):
    job_file.write_bytes(JOB_TEXT.replace("\n", "\r\n").encode("utf-8-sig"))
    assert load_config(job_file).job.script == job_file.with_name("träin.py")


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (JOB_TEXT.encode("utf-16"), "save it as UTF-8"),
        (JOB_TEXT.encode("cp1252"), "save it as UTF-8"),
        (b"", "job.script: required key is missing"),
        (b"job = 3", "job: should be a table"),
        (b"[job\n", "line 1"),
        (
            JOB_TEXT.replace("worker_count", "workers_count").encode(),
            "cluster.workers_count: unknown key (did you mean cluster.worker_count?)",
        ),
    ],
)
def test_invalid_file_names_the_cause(job_file, data, expected):
    job_file.write_bytes(data)
    with pytest.raises(ConfigError, match=re.escape(expected)):
        load_config(job_file)


@pytest.mark.parametrize(
    "override",
    [
        'cluster.worker_count="2"',
        "cluster.worker_count=true",
        "cluster.worker_count=2.0",
        "cluster.worker_count=0",
        "cluster.sites=[]",
        'cluster.sites=["a","a"]',
        "cluster.sites=a",
        "sync.loss_limit=1.5",
        "sync.loss_limit=nan",
        "sync.aggregation=1",
        "transport.encoding=fp8",
        "job.arguments=[1]",
        "job.script=missing.py",
        "job.script=3",
        "job.initial_state=missing.safetensors",
        "job.stop_time=noon",
        "job.stop_time=25:00",
        "unknown.key=1",
        "step_count=1",
    ],
)
def test_invalid_value_names_the_key_in_one_line(job_file, override):
    with pytest.raises(ConfigError, match=override.partition("=")[0]) as raised:
        load_config(job_file, [override])
    assert "\n" not in str(raised.value)


@pytest.mark.parametrize(
    "override", [*map("{}=1".format, UPGRADE_STEPS), "transport.encoding=int8"]
)
def test_removed_setting_names_the_upgrade_step(job_file, override):
    with pytest.raises(ConfigError, match=override.partition("=")[0] + ".* removed: delete"):
        load_config(job_file, [override])


def test_override_path_is_relative_to_the_working_directory(job_file, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("other.py").touch()
    config = load_config(job_file, ["job.script=other.py", "sync.step_deadline_ms=200"])
    assert (config.job.script, config.sync.step_deadline_ms) == (tmp_path / "other.py", 200)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("23:00Z", "2030-01-01T23:00Z"),
        ("6:30+01:00", "2030-01-02T05:30Z"),
        ("2029-05-01 04:00+02:00", "2029-05-01T02:00Z"),
    ],
)
def test_stop_time(text, expected):
    now = datetime.datetime.fromisoformat("2030-01-01T22:00Z")
    assert parse_stop_time(text, now) == datetime.datetime.fromisoformat(expected)


def test_stop_time_accepts_a_toml_time(job_file):
    assert load_config(job_file, ["job.stop_time=06:30:00"]).job.stop_time == "06:30:00"


@pytest.mark.parametrize(
    ("rule", "expected"), [({"drop": 3}, "rule[0].drop"), ({"source": "site:x"}, "site:x")]
)
def test_invalid_fault_file_starts_nothing(jobs, job_file, rule, expected):
    job = jobs.run_job(job_file, expected_exit_code=2, faults=[rule])
    [line] = job.read_output().splitlines()
    assert expected in line
    assert not job.output_directory.exists()


@pytest.mark.parametrize(
    "option",
    [
        "--site=x",
        "--workers=3",
        "--coordinator=7000",
        "--secret-file=/dev/null",
        "--port-range=9-10",
    ],
)
def test_invalid_node_option_is_named(jobs, job_file, tmp_path, option):
    valid_options = ["--site=main", "--workers=1", f"--coordinator={jobs.coordinator}"]
    valid_options += [f"--secret-file={jobs.secret_file}", f"--output-directory={tmp_path}"]
    result = run_ltps("node", job_file, *valid_options, option, expected_exit_code=2)
    [line] = result.stderr.splitlines()
    assert option.partition("=")[0] in line


def test_every_key_is_documented():
    page = (Path(__file__).parents[2] / "docs" / "configuration.md").read_text()
    keys = {
        f"{section}.{key}"
        for section, field in JobConfig.model_fields.items()
        for key in field.annotation.model_fields
    }
    assert set(re.findall(r"^\| `(\w+\.\w+)` \|", page, re.MULTILINE)) == keys


@pytest.mark.parametrize(
    ("arguments", "name"),
    [
        ("run demo --output-directory s3://bucket/night", "--output-directory"),
        ("node demo --data-directory gs://bucket/stores", "--data-directory"),
        ("report . --output-file simplecache::s3://bucket/report.html", "--output-file"),
        ("run demo --set job.script=file:///train.py", "job.script"),
    ],
)
def test_url_is_refused_as_a_local_path(arguments, name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    result = run_ltps(*arguments.split(), expected_exit_code=2)
    assert re.search(f"{name}.*: expected a path .* got a URL", result.stderr)
    assert not list(tmp_path.iterdir())


def test_every_path_parameter_has_the_parser_that_refuses_urls():
    parsers = {
        hint.__metadata__[0].parser
        for command in create_app().registered_commands
        for hint in get_type_hints(command.callback, include_extras=True).values()
        if getattr(hint, "__origin__", None) in (Path, Path | None)
    }
    assert parsers == {parse_path}


def test_script_under_plain_python_refuses_a_url_as_its_output_directory(job_file, monkeypatch):
    monkeypatch.setenv("LTPS_JOB", str(job_file))
    monkeypatch.setenv("LTPS_OUTPUT_DIRECTORY", "s3://bucket/night")
    with pytest.raises(ConfigError, match="LTPS_OUTPUT_DIRECTORY: expected a path"):
        ForegroundJob()
