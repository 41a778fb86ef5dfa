"""The HTML report in headless Chromium (Debian: chromium, chromium-driver)."""

from selenium.webdriver.common.by import By

from tests.analysis.report_page import get_texts, open_report
from tests.analysis.synthetic_job import SyntheticJob, create_loss_matrix
from tests.support.jobs import run_ltps, wait_until

MARKUP = "<b>x<img src=y onerror=\"document.title='changed'\"><!--<script>&amp;é"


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
