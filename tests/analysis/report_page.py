"""Opens a job's HTML report in the `browser` fixture."""

from selenium.webdriver.common.by import By

from tests.analysis.synthetic_job import write_logs
from tests.support.jobs import run_ltps, wait_until


def open_report(browser, directory, records=()) -> None:
    write_logs(directory, records)
    run_ltps("report", directory)
    browser.get((directory / "report.html").as_uri())
    wait_until(
        lambda: browser.execute_script(
            "return [...document.querySelectorAll('.plotly-graph-div')]"
            ".every(figure => figure.querySelector('.xtick'))"
        )
    )
    assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []


def get_texts(browser, selector: str) -> list[str]:
    elements = browser.find_elements(By.CSS_SELECTOR, selector)
    return [element.get_attribute("textContent") for element in elements]
