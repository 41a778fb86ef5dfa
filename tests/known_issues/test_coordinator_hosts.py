"""A coordinator's clock and its data disk must not decide the job's result."""

from ltps.logs.control_events import JobEnded, JobStarted
from tests.analysis.editable_log import EditableLog
from tests.analysis.synthetic_job import summarize_records
from tests.known_issues.support import mark_known_issue
from tests.launcher.scripts import EVALUATION_SCRIPT, create_script
from tests.recovery.test_standby_failures import BEST_WEIGHT
from tests.support.scripts import STOP_AT_MARKER, wait_for_exit, wait_while_running

SCORE_READ_ERROR = """
import errno, os, pathlib

def read_with_fault(path, read_bytes=pathlib.Path.read_bytes):
    if path.parent.name == "evaluation" and path.exists():
        if not os.path.exists(os.environ["FAULT_PATH"]):
            os.mkdir(os.environ["FAULT_PATH"])
            raise OSError(errno.EIO, os.strerror(errno.EIO))
    return read_bytes(path)

pathlib.Path.read_bytes = read_with_fault
"""


@mark_known_issue("launches are ordered by wall clock")
def test_outcome_of_a_standby_with_an_earlier_clock_is_shown():
    log = EditableLog()
    started = log.find_record("job_started")
    started["time"] += 3600
    log.omit_event(log.find_record("job_ended"))
    log.add_process("coordinator:1", JobStarted(started["config"]), JobEnded(0, "finished", 45))
    assert summarize_records(log.records).ended


@mark_known_issue("the launcher raises a read error of an evaluation's score")
def test_job_survives_a_read_error_of_a_score(jobs, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SCORE_READ_ERROR)
    (tmp_path / "evaluate.py").write_text(EVALUATION_SCRIPT)
    settings = {"cluster.worker_count": 1, "job.evaluation_script": "evaluate.py"}
    settings |= BEST_WEIGHT | {"checkpoint.interval_s": 1}
    script = create_script(in_step=f"time.sleep(0.05)\n{STOP_AT_MARKER}")
    environment = {"PYTHONPATH": str(tmp_path), "FAULT_PATH": str(path := tmp_path / "fault")}
    job = jobs.start_job(jobs.write_job(script, settings), environment=environment)
    wait_while_running(job, path.exists)
    (jobs.directory / "finish").touch()
    wait_for_exit(job, 60)
