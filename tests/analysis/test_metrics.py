"""Metrics as the real Prometheus (Debian: prometheus) and TensorBoard read them."""

import io
import json
import re
import shutil
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from rich.console import Console
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from ltps.analysis.monitor import JobMonitor
from ltps.analysis.report import build_report
from ltps.analysis.summary_file import load_summary
from tests.analysis.synthetic_job import SyntheticJob, create_loss_matrix, write_logs
from tests.support.jobs import wait_until
from tests.support.ports import find_free_tcp_port

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "prometheus"
QUOTED_SITE = 'c"\\\n}é'


@pytest.fixture
def metrics_url(tmp_path):
    """The endpoint of a running job in which one link loses 10%."""
    loss = create_loss_matrix(0.02, 0.1, slice(8, 12), 2)
    job = SyntheticJob(get_loss=lambda step: loss, sites=("a", "b", QUOTED_SITE))
    monitor = JobMonitor(job.get_config(), tmp_path, Console(file=io.StringIO()))
    write_logs(tmp_path, [r for r in job.generate_records() if r["monotonic"] < 15.05])
    monitor.poll()
    yield json.loads((tmp_path / "status.json").read_text())["metrics_url"]
    monitor.close()


def read_url(url: str | urllib.request.Request) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=60) as response:
        return response.read().decode()


def run_promtool(*arguments, text: str | None = None) -> None:
    result = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_each_alert_fires_for_its_failure_only():
    run_promtool("test", "rules", Path(__file__).with_name("alerts_test.yml"))


def test_endpoint_is_on_loopback_and_has_every_metric_that_alerts_use(metrics_url):
    assert metrics_url.startswith("http://127.0.0.1:")
    exposition = read_url(metrics_url)
    run_promtool("check", "metrics", text=exposition)
    used_names = set(re.findall(r"ltps_\w+", (EXAMPLE_DIRECTORY / "alerts.yml").read_text()))
    assert used_names <= set(re.findall(r"# TYPE (\w+)", exposition))


def test_prometheus_scrapes_the_job_and_raises_the_bias_alert(metrics_url, tmp_path):
    directory = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "prometheus")
    config = (directory / "prometheus.yml").read_text().replace("15s", "1s")
    target = urllib.parse.urlsplit(metrics_url).netloc
    (directory / "prometheus.yml").write_text(config.replace("127.0.0.1:9464", target))
    address = f"127.0.0.1:{find_free_tcp_port()}"

    def query_samples(expression: str) -> list[dict]:
        assert process.poll() is None, "Prometheus exited"
        query = urllib.parse.urlencode({"query": expression})
        try:
            return json.loads(read_url(f"http://{address}/api/v1/query?{query}"))["data"]["result"]
        except urllib.error.URLError:
            return []

    with subprocess.Popen(
        [
            "prometheus",
            f"--config.file={directory / 'prometheus.yml'}",
            f"--storage.tsdb.path={directory / 'data'}",
            f"--web.listen-address={address}",
        ]
    ) as process:
        try:
            (alert,) = wait_until(lambda: query_samples('ALERTS{alertname="LtpsSilentBias"}'))
            assert alert["metric"]["alertstate"] == "firing"
            assert alert["metric"]["subject"] == f"site:{QUOTED_SITE} -> server:2"
            assert query_samples("ltps_step")[0]["value"][1] == "150"
        finally:
            process.kill()


def test_finished_job_serves_its_final_state_to_one_more_scrape(tmp_path):
    job = SyntheticJob(step_count=20)
    monitor = JobMonitor(job.get_config(), tmp_path, Console(file=io.StringIO()))
    url = json.loads((tmp_path / "status.json").read_text())["metrics_url"]
    request = urllib.request.Request(url, headers={"X-Prometheus-Scrape-Timeout-Seconds": "10"})
    write_logs(tmp_path, job.generate_records())
    assert "ltps_running 1.0" in read_url(request)
    with ThreadPoolExecutor() as pool:
        closing = pool.submit(monitor.close)
        wait_until(lambda: '"finished"' in (tmp_path / "status.json").read_text())
        with pytest.raises(TimeoutError):
            closing.result(timeout=1)
        assert "ltps_running 0.0" in read_url(request)


def test_tensorboard_reads_the_scalars(metrics_url, tmp_path):
    accumulator = EventAccumulator(str(tmp_path / "tensorboard")).Reload()
    evaluations = accumulator.Scalars("evaluation/ndcg")
    assert [scalar.step for scalar in evaluations] == list(range(20, 141, 20))
    assert evaluations[-1].value == pytest.approx(140 / 190)
    assert accumulator.Scalars("training/loss")[-1].value == pytest.approx(1 + 20 / 169)
    assert accumulator.Scalars("cluster/step_time_ms")[-1].value == 100


def test_send_errors_are_counted_by_node(tmp_path):
    job = SyntheticJob(step_count=20)
    records = list(job.generate_records())
    for record in (item for item in records if item["event"] == "transport_counters"):
        record["send_error_count"] = round(record["monotonic"]) * int(record["node"][-1])
    monitor = JobMonitor(job.get_config(), tmp_path, Console(file=io.StringIO()))
    write_logs(tmp_path, records)
    monitor.poll()
    text = read_url(json.loads((tmp_path / "status.json").read_text())["metrics_url"])
    monitor.close()
    assert 'ltps_send_errors_total{node="server:4"} 8.0' in text
    assert build_report(load_summary(tmp_path), False).send_error_count == 2 * sum(range(6))
