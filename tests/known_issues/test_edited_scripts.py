"""A resume of an edited script must keep an epoch's total, or warn that it is reset."""

import itertools
import os
import runpy
from unittest import mock

from ltps.worker.child_processes import SOURCE_CRC_VARIABLE
from tests.known_issues.support import mark_known_issue
from tests.training.scripted_client import ScriptedClient
from tests.training.test_epoch_decisions import HEADER, RETURNED_TOTAL, train_script


@mark_known_issue("only an unchanged script gets back a returned total, and no warning names it")
def test_returned_total_of_an_edited_script_is_restored_or_named(tmp_path):
    expected = train_script(tmp_path, RETURNED_TOTAL, {})
    (path := tmp_path / "edited.py").write_text(HEADER + RETURNED_TOTAL)
    client, run_indexes = ScriptedClient({8: "preemption"}), itertools.count()

    def run_script():
        with mock.patch.dict(os.environ, {SOURCE_CRC_VARIABLE: str(next(run_indexes))}):
            runpy.run_path(str(path), {"client": client}, "__main__")

    steps = client.run_script(run_script)
    assert steps == expected or "total" in str(client.events.emit.call_args_list)
