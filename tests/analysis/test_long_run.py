"""The report of a real job on three hosts, with rotated logs, 27 links, a bad link and failures."""

import json
import time
from pathlib import Path

import pytest
from selenium.webdriver.common.by import By

from tests.analysis.report_page import get_texts, open_report
from tests.support.jobs import JobRunner, run_ltps, wait_until

STEP_COUNT = 750
SETTINGS = {
    "job.step_count": STEP_COUNT,
    "cluster.worker_count": 6,
    "cluster.shard_count": 9,
    "cluster.sites": ["a", "b", "c"],
    "cluster.failure_timeout_s": 15,
    "checkpoint.interval_s": 3,
    "checkpoint.rewind": False,
    "transport.encoding": "fp32",
    "transport.reroute": False,
    "logs.max_process_mb": 0.1,
}
FAULTS = [{"source": "site:c", "destination": "site:a", "drop": 0.1}]
PHONE = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True}


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    with JobRunner(tmp_path_factory.mktemp("long_run")) as jobs:
        job_file = jobs.write_job(Path(__file__).with_name("dense_script.py"), SETTINGS)

        def start_host(site: str):
            prefix = ["unshare", "--uts", "sh", "-ec", f'hostname host-{site}; exec "$@"', "sh"]
            return jobs.start_node(
                job_file,
                site,
                site=site,
                worker_count=2,
                server_count=3,
                run_coordinator=site == "a",
                faults=FAULTS,
                command_prefix=prefix,
            )

        hosts = {site: start_host(site) for site in "abc"}
        saved = hosts["a"].wait_for_event("checkpoint_saved", lambda record: record["step"] > 20)
        hosts["a"].wait_for_step(saved["step"] + 5)
        hosts["b"].kill_host()
        hosts["b"] = start_host("b")
        for host in hosts.values():
            host.wait_for_exit()
        yield hosts["a"]


def test_report_covers_the_steps_that_rotation_removed(job):
    verification = json.loads(run_ltps("verify", job.output_directory, "--json").stdout)
    assert "rotated away" in str(verification["gaps"])
    report = job.get_report()
    assert (report["step_count"], len(report["links"])) == (STEP_COUNT, 27)
    assert report["executed_step_count"] == STEP_COUNT + report["recomputed_step_count"]
    assert {link["source"] for link in report["links"][:3]} == {"site:c"}
    assert [link["loss_fraction"] for link in report["links"]] == pytest.approx(
        [0.1] * 3 + [0] * 24, abs=0.02
    )
    assert all(site["trained_count"] > 1.9 * STEP_COUNT for site in report["site_batches"])
    assert report["model_path"] == str(job.output_directory / "model.safetensors")
    assert 0 < report["duration_s"] < time.time() - report["start_time"]
    assert [finding["subject"] for finding in report["bias_findings"]] == ["site:c -> site:a"]
    assert report["verdict"]["level"] == "warning"
    assert "did not bias the model" in report["verdict"]["loss_effect"]


def test_killed_launcher_is_an_incident_with_a_cost(job):
    report = job.get_report()
    descriptions = [incident["description"] for incident in report["incidents"]]
    assert [text for text in descriptions if "launcher on" in text] == [
        "the launcher on host-b was killed, or its host failed"
    ]
    restores = [incident for incident in report["incidents"] if incident["generation"]]
    recomputed_count = sum(restore["recomputed_step_count"] for restore in restores)
    assert recomputed_count == report["recomputed_step_count"] > 5
    first_start, *_, restart = job.read_events("process_started", host="host-b")
    last_event = job.read_events(incarnation=first_start["incarnation"])[-1]
    # The killed host's last events were not shipped.
    assert restart["time"] - last_event["time"] - 3 < report["lost_time_s"] < report["duration_s"]


def test_page_agrees_with_the_json(job, browser):
    open_report(browser, job.output_directory)
    report, verdict = job.get_report(), browser.find_element(By.ID, "verdict")
    assert verdict.get_attribute("class") == report["verdict"]["level"]
    assert get_texts(browser, "#problems li") == report["verdict"]["problems"]
    assert get_texts(browser, "#recoveries li") == report["verdict"]["recoveries"]
    assert report["model_path"] in get_texts(browser, "#run")[0]
    assert "24 worst of 27 links" in browser.find_element(By.TAG_NAME, "body").text
    assert sum(" -> " in label for label in get_texts(browser, ".ytick")) == 24
    assert "steps recomputed" in get_texts(browser, "#incidents")[0]


def test_page_fits_a_phone_and_scrolls_on_a_swipe_over_a_figure(job, browser, request):
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", PHONE)
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    request.addfinalizer(
        lambda: browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    )
    open_report(browser, job.output_directory)
    browser.execute_script("document.querySelectorAll('details').forEach(d => d.open = true)")
    assert browser.execute_script("return document.documentElement.scrollWidth") == PHONE["width"]

    browser.execute_script("document.querySelector('.nsewdrag').scrollIntoView({block: 'center'})")
    start_offset = browser.execute_script("return scrollY")
    for index, kind in enumerate(["touchStart", *["touchMove"] * 10, "touchEnd"]):
        points = [] if kind == "touchEnd" else [{"x": 200, "y": 400 - 15 * index}]
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})
    wait_until(lambda: browser.execute_script("return scrollY") > start_offset + 100, timeout_s=30)
