"""The stores and logs of an earlier release must be judged like those of the current one."""

import json
import shutil

import pytest

from ltps.checkpoint.warm_start.checkpoint_source import CheckpointSource
from tests.known_issues.support import mark_known_issue
from tests.launcher.test_releases import RELEASES, create_ending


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
