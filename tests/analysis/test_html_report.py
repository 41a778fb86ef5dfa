"""The HTML report in headless Chromium (Debian: chromium, chromium-driver)."""

import re

import pytest
from msgspec import to_builtins
from selenium.webdriver.common.by import By

from ltps.link.transport.faults_file import FaultRule
from ltps.logs.exchange_events import GradientDiscarded
from ltps.simulation import Fault, Scenario, WorkloadOptions, create_config, run_scenario
from tests.analysis.report_page import get_texts, open_report
from tests.analysis.synthetic_job import SyntheticJob, create_loss_matrix
from tests.support.jobs import run_ltps, wait_until

MARKUP = "<b>x<img src=y onerror=\"document.title='changed'\"><!--<script>&amp;é"
FIND_BROKEN_WORDS = """
document.querySelectorAll("details").forEach(details => details.open = true);
const words = [], walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
while (walker.nextNode()) {
  const node = walker.currentNode, range = document.createRange();
  for (const match of node.parentElement.closest("table") ? node.data.matchAll(/\\w+/g) : []) {
    range.setStart(node, match.index);
    range.setEnd(node, match.index + match[0].length);
    if (range.getClientRects().length > 1) words.push(match[0]);
  }
}
return words;
"""


def test_healthy_job_has_a_good_verdict_and_all_figures(browser, tmp_path):
    open_report(browser, tmp_path, SyntheticJob().generate_records())
    assert browser.find_element(By.ID, "verdict").get_attribute("class") == "good"
    assert len(get_texts(browser, ".plotly-graph-div")) == 6
    assert len(get_texts(browser, ".heatmaplayer image")) == 2
    assert "deadline (200 ms)" in get_texts(browser, ".legendtext")
    assert get_texts(browser, "#promises .badge") == ["passed"] * 5 + ["not checkable", "passed"]
    assert browser.execute_script("return performance.getEntriesByType('resource').length") == 0
    wait_until(lambda: browser.execute_script("return document.body.scrollWidth <= innerWidth"))


def test_verdict_names_the_biased_link(browser, tmp_path):
    loss = create_loss_matrix(0.02, 0.1, slice(8, 12), 2)
    open_report(browser, tmp_path, SyntheticJob(get_loss=lambda step: loss).generate_records())
    verdict = browser.find_element(By.ID, "verdict")
    assert verdict.get_attribute("class") == "warning"
    assert "site:c -> server:2" in verdict.text


def test_violated_promise_fails_the_verdict(browser, tmp_path):
    job = SyntheticJob(step_count=20, loss_limit=0.125, get_loss=lambda step: 0.3)
    open_report(browser, tmp_path, job.generate_records())
    verdict = browser.find_element(By.ID, "verdict")
    assert verdict.get_attribute("class") == "failed"
    assert "promise 5" in verdict.text


def test_job_that_failed_before_its_first_step(browser, tmp_path):
    records = list(SyntheticJob(step_count=1).generate_records())
    ended = next(record for record in records if record["event"] == "job_ended")
    ended.update(exit_code=1, reason="Traceback\nValueError: bad input", saved_step=None)
    open_report(browser, tmp_path, [r for r in records if not r["monotonic"]] + [ended])
    assert "(ValueError: bad input); nothing is saved" in get_texts(browser, "#verdict")[0]


def test_user_text_stays_text(browser, tmp_path):
    site = f"</script>{MARKUP}"
    job = SyntheticJob(step_count=40, sites=(site, "b"), metric_name=MARKUP)
    records = list(job.generate_records())
    next(r for r in records if r["event"] == "job_ended").update(exit_code=1, reason=site)
    open_report(browser, tmp_path / MARKUP, records)
    assert browser.title == f"ltps report: {MARKUP}"
    assert get_texts(browser, "img, b") == []
    assert site in browser.find_element(By.ID, "verdict").text
    assert f"Held-out {MARKUP}" in get_texts(browser, "h3")
    assert MARKUP in get_texts(browser, ".ytitle")
    assert f"site:{site}" in get_texts(browser, ".legendtext")
    assert f"site:{site} -> server:0" in get_texts(browser, ".ytick")


def test_metrics_of_an_older_checkpoint_are_not_shown_as_the_saved_steps(browser, tmp_path):
    records = list(SyntheticJob(step_count=45).generate_records())
    next(r for r in records if r["event"] == "job_ended").update(exit_code=3, reason="stop_time")
    open_report(
        browser, tmp_path, [r for r in records if r.get("source") != "evaluation" or r["step"] < 45]
    )
    assert "at step 40, not the saved step 45" in get_texts(browser, "dl > div")[0]
    assert "step 40, not the saved step 45" in run_ltps("status", tmp_path).stdout


def simulate_job(settings: dict, **options) -> list[dict]:
    workload = WorkloadOptions(weight_row_count=600, counter_rows_per_step=1)
    return run_scenario(Scenario(0, create_config(settings), workload, **options)).records


def check_verdict(browser, directory, level: str, title: str) -> str:
    """Return the verdict's text, which must fit on the first screen."""
    verdict = browser.find_element(By.ID, "verdict")
    assert (verdict.get_attribute("class"), verdict.text.partition("\n")[0]) == (level, title)
    assert verdict.rect["y"] + verdict.rect["height"] < browser.execute_script("return innerHeight")
    result = run_ltps("report", directory, "--check", expected_exit_code=int(level != "good"))
    assert result.stdout.startswith(f"{level}: ")
    return verdict.text


def test_first_screen_tells_a_rollbacks_pause_from_its_recomputation(browser, tmp_path):
    faults = [Fault("kill", "server:1", duration_s=2, delay_s=0.5)]
    settings = {"checkpoint.interval_s": 100, "checkpoint.rewind": False}
    open_report(browser, tmp_path, simulate_job(settings, faults=faults))
    text = check_verdict(browser, tmp_path, "good", "Good: no sign of biased training")
    assert re.search(
        r"\d\d:\d\d:\d\d \S+: generation 2 resumed from step 0: lost server:1; "
        r"a rollback was needed: checkpoint.rewind is false "
        r"\([.\d]+ s lost: [.\d]+ s paused, and [.\d]+ s for \d+ steps recomputed\)",
        text,
    )
    assert "To shorten the step" in text
    assert all("If it is long" in row for row in get_texts(browser, "#breakdown tr"))


@pytest.mark.parametrize(
    ("expired_count", "title", "effect"),
    [
        (0, "Warning: check the cluster, not the model", "did not bias the model"),
        (1000, "Warning: check the model", "may have harmed the model"),
    ],
    ids=["unharmed", "harmed"],
)
def test_bad_link_has_a_time_and_one_loss_figure(browser, tmp_path, expired_count, title, effect):
    rules = [FaultRule(source="site:a", destination="server:2", drop=0.3)]
    settings = {"job.step_count": 80, "sync.step_deadline_ms": None, "transport.reroute": False}
    records = simulate_job(settings, rules=rules)
    for record in records if expired_count else ():  # Only earlier releases may discard.
        record.pop("dense_checksum", None)
    discard = GradientDiscarded(1, 2, 0, "expired", expired_count, {}, is_in_account=False)
    replaced = ("transport_counters", "server:2")
    next(r for r in records if (r["event"], r["node"]) == replaced).update(to_builtins(discard))
    open_report(browser, tmp_path, records)
    text = check_verdict(browser, tmp_path, "warning", title)
    (message,) = [line for line in text.splitlines() if line.startswith(("site:a", "link"))]
    assert re.search(r"from \d\d:\d\d:\d\d \S+ to \d\d:\d\d:\d\d", message)
    assert len(re.findall(r"(?<!peers: )\b\d+\.\d%", message)) == 1
    assert effect in text
    assert "Check the links and network interfaces of site:a -> server:2" in text


@pytest.mark.parametrize(
    ("exit_code", "level", "title", "expected_text"),
    [
        (3, "warning", "Warning: the job stopped before its end", "to resume from step 45"),
        (4, "failed", "Failed", "Failed at step 45 (the reason); step 45 is saved"),
    ],
)
def test_job_that_did_not_finish(browser, tmp_path, exit_code, level, title, expected_text):
    records = list(SyntheticJob(step_count=45).generate_records())
    ended = next(record for record in records if record["event"] == "job_ended")
    ended.update(exit_code=exit_code, reason="the reason")
    open_report(browser, tmp_path, records)
    assert expected_text in check_verdict(browser, tmp_path, level, title)


def test_metrics_are_sorted_and_a_phone_breaks_no_word(browser, tmp_path):
    names = ["auc", "auc/shard:2", "auc/shard:10", "ndcg", "ndcg/site:a"]
    records = list(SyntheticJob(step_count=20).generate_records())
    next(r for r in records if r.get("source") == "evaluation")["values"] = dict.fromkeys(
        reversed(names), 0.5
    )
    screen = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    try:
        open_report(browser, tmp_path, records)
        assert browser.execute_script(FIND_BROKEN_WORDS) == []
        wait_until(lambda: browser.execute_script("return document.body.scrollWidth <= 360"))
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert get_texts(browser, "#metrics td:first-child") == names
