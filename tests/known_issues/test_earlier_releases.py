"""The stores and logs of an earlier release must be judged like those of the current one."""

import collections
import json
import shutil

import pytest

from ltps.analysis.verification.verifier import verify_records
from ltps.checkpoint.warm_start.checkpoint_source import CheckpointSource
from ltps.simulation import Fault, Scenario, create_config, run_scenario
from tests.known_issues.support import mark_known_issue
from tests.launcher.test_releases import RELEASES, create_ending
from tests.simulation.test_excuse_limits import SMALL_SITE
from tests.simulation.test_miss_causes import NO_CHECKPOINTS, SETTINGS


@mark_known_issue("releases up to 0.2 recorded a job's outcome only in its logs")
@pytest.mark.parametrize("release", ["0.1", "0.2"])
def test_copied_stores_of_a_failed_job_start_no_job(tmp_path, release):
    directory = shutil.copytree(RELEASES / release, tmp_path / "old")
    [path] = directory.glob("logs/coordinator-*/*")
    records = list(map(json.loads, path.read_text().splitlines()))
    for record in records:
        if record["event"] == "job_ended":
            record.update(create_ending(exit_code=4))
    path.write_text("".join(json.dumps(item, separators=(",", ":")) + "\n" for item in records))
    if CheckpointSource(directory / "hosts").defect is None:
        pytest.fail("the stores are accepted even beside the logs of the failure")
    copy = shutil.copytree(directory / "hosts", tmp_path / "copy" / "hosts")
    assert CheckpointSource(copy).defect is not None


def convert_to_release_0_3(records):
    """Omit the events and the field that release 0.4 added, and leave no gap in `sequence`."""
    omitted_counts = collections.Counter()
    for record in records:
        process = record["node"], record["incarnation"]
        if record["event"] in ("peer_responsive", "leader_regained"):
            omitted_counts[process] += 1
        else:
            fields = {key: value for key, value in record.items() if key != "inactive_ms"}
            yield fields | {"sequence": record["sequence"] - omitted_counts[process]}


@mark_known_issue("logs of release 0.3.0 lack the duration of a coordinator outage")
def test_wait_for_a_lost_worker_without_a_leader_is_no_violation_in_logs_of_release_0_3():
    config = create_config(SETTINGS | NO_CHECKPOINTS | SMALL_SITE)
    faults = [Fault("pause", "coordinator", 10, 0.2), Fault("kill", "worker:5", 10)]
    result = run_scenario(Scenario(config=config, faults=faults, hosts_per_site=6))
    if result.violations:
        pytest.fail(f"the current logs have violations too: {result.violations}")
    assert not verify_records(list(convert_to_release_0_3(result.records))).violations
