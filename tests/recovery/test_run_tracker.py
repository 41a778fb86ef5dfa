"""Which run a launch continues: the real RunTracker, Catalog and stores, without a network."""

import msgspec
import pytest

from ltps.checkpoint.file_system import LocalFileSystem
from ltps.checkpoint.format import CheckpointId, ParentRun
from ltps.checkpoint.records import BestRecord, RunRecord
from ltps.checkpoint.store import CheckpointStore
from ltps.control.script_messages import FinishRequested
from ltps.coordinator.errors import JobError, MetadataPendingError
from ltps.coordinator.leadership import JobMetadata
from ltps.coordinator.run_request import WARM_START_CONTENT_KEY, WARM_START_KEY, RunRequest
from ltps.coordinator.run_tracker import RunTracker
from ltps.exchange.assignment import ExitCode, Outcome
from ltps.server.store_service import apply_store_update
from tests.recovery.quorum_model import Leader, Server, create_manifest

INPUTS = {"job.arguments": ["monday"], "job.initial_checkpoint": "/sunday", "job.script": "a"}
ALL_HOSTS = (0, 1, 2)


class Hosts:
    """Three stores and a coordinator's metadata, which outlive each launch."""

    def __init__(self, directory):
        self.stores = [CheckpointStore(LocalFileSystem(), directory / str(i)) for i in ALL_HOSTS]
        self.metadata = JobMetadata()
        self._launch_count = 0

    def elect_leader(self, inputs=None, hosts=ALL_HOSTS, has_job_started=False, **fields):
        self._launch_count += 1
        self._hosts = hosts
        self._leader = Leader(f"leader-{self._launch_count}", self.metadata, has_job_started)
        self.catalog = self._leader.catalog
        request = RunRequest(INPUTS | (inputs or {}), **fields)
        self.tracker = RunTracker(request, self._leader, self.catalog, has_own_metadata=True)
        self.catalog.merge_reports(self._list_servers())

    def launch(self, inputs=None, **options):
        """Start a generation, and return the restored step."""
        self.elect_leader(inputs, **options)
        servers = self._list_servers()
        self.catalog.merge_reports(servers)
        self.tracker.accept_launch(servers)
        try:
            grant = self.catalog.request_grant(servers)
        except MetadataPendingError:
            self._leader.stored_metadata = self._leader.metadata
            grant = self.catalog.request_grant(servers)
        self._deliver_update()
        self.catalog.complete_grant(grant, self._list_servers())
        self._commit_run()
        return self.catalog.record.base.step if self.catalog.record.base else 0

    def save_checkpoint(self, step):
        manifest = create_manifest(CheckpointId(self.catalog.generation, step))
        history_id = self.catalog.record.history_id
        self.catalog.add_manifest(msgspec.structs.replace(manifest, history_id=history_id))
        self._commit_run()

    def end_job(self, exit_code, is_exported=None, is_interactive=False):
        step = self.catalog.saved.checkpoint_id.step
        outcome = (
            Outcome(exit_code, "reason", is_interactive)
            if exit_code
            else self.tracker.create_finished_outcome(step)
        )
        is_exported = outcome.exit_code == 0 if is_exported is None else is_exported
        self.tracker.record_ending(outcome, is_exported)
        self._commit_run()
        return outcome.exit_code

    def run_job(self, exit_code, stop_step=None, **options):
        """Save step 10, and end with `exit_code`; None stands for a crash."""
        self.launch()
        self.tracker.follow_job(stop_step and FinishRequested(stop_step, "the AUC fell"), 3)
        self.save_checkpoint(10)
        if exit_code is not None:
            self.end_job(exit_code, **options)

    def _list_servers(self):
        return [Server(index, self.stores[index]) for index in self._hosts]

    def _deliver_update(self):
        update, self._leader.update = self._leader.update, None
        for index in self._hosts if update else ():
            apply_store_update(self.stores[index], update)

    def _commit_run(self):
        for _ in range(6):
            self._deliver_update()
            servers = self._list_servers()
            self.catalog.merge_reports(servers)
            self.catalog.replicate_state(servers)
            self.metadata = self._leader.stored_metadata = self._leader.metadata
        assert self.catalog.is_run_committed


@pytest.fixture
def hosts(tmp_path):
    return Hosts(tmp_path)


@pytest.mark.parametrize("has_metadata", [True, False])
@pytest.mark.parametrize("exit_code", [None, *set(ExitCode) - {ExitCode.EVICTED}])
@pytest.mark.parametrize("key", INPUTS)
def test_changed_inputs_need_resume(hosts, key, exit_code, has_metadata):
    hosts.run_job(exit_code)
    hosts.metadata = hosts.metadata if has_metadata else JobMetadata()
    if (key, exit_code, has_metadata) != ("job.script", ExitCode.FAILED, True):
        with pytest.raises(JobError, match=r"--resume.*--output-directory") as error:
            hosts.launch({key: "other"})
        assert error.value.outcome.exit_code == ExitCode.INVALID_INPUT
        assert "--restart" not in error.value.outcome.reason
    else:
        assert hosts.launch({key: "other"}) == 10
    assert hosts.launch({key: "other"}, is_resume_forced=True) == 10
    assert hosts.launch({key: "other"}) == 10


def test_any_inputs_replace_those_of_a_run_without_a_checkpoint(hosts):
    hosts.launch()
    assert hosts.launch({"job.arguments": ["tuesday"]}) == 0


def test_resume_may_omit_the_warm_start_but_not_replace_it_later(hosts):
    hosts.run_job(None)
    assert hosts.launch({"job.initial_checkpoint": None}) == 10
    with pytest.raises(JobError, match=r"job\.initial_checkpoint changed"):
        hosts.launch({"job.initial_checkpoint": "/other"})


@pytest.mark.parametrize("exit_code", [None, ExitCode.TERMINATED, ExitCode.STALLED])
def test_interrupted_run_survives_the_coordinators_directory(hosts, exit_code):
    hosts.run_job(exit_code)
    hosts.metadata = JobMetadata()
    assert hosts.launch(hosts=(1, 2)) == 10


@pytest.mark.parametrize(
    "exit_code", [ExitCode.FINISHED, ExitCode.STOP_TIME, ExitCode.FAILED, ExitCode.DIVERGED]
)
def test_ended_run_whose_directory_was_deleted_is_refused(hosts, exit_code):
    hosts.run_job(exit_code)
    hosts.metadata = JobMetadata()
    with pytest.raises(JobError, match="no trace") as error:
        hosts.launch(hosts=(1, 2))
    assert hosts.tracker.create_end_event(error.value.outcome).saved_step is None


def test_run_that_a_user_interrupted_and_deleted_is_refused(hosts):
    hosts.run_job(ExitCode.TERMINATED, is_interactive=True)
    hosts.metadata = JobMetadata()
    with pytest.raises(JobError, match="no trace"):
        hosts.launch()


def test_finished_run_may_be_extended_after_a_move_but_not_after_a_deletion(hosts):
    hosts.launch(output_directory="/first", step_count=10)
    hosts.save_checkpoint(10)
    hosts.end_job(ExitCode.FINISHED)
    hosts.metadata = JobMetadata()
    for output_directory, step_count in (("/first", 20), ("/second", 10)):
        with pytest.raises(JobError, match="no trace"):
            hosts.launch(output_directory=output_directory, step_count=step_count)
    assert hosts.launch(output_directory="/second", step_count=20) == 10


def test_each_checkpoint_is_delivered_once(hosts):
    hosts.run_job(ExitCode.FINISHED, is_exported=False)
    for expected in (0, ExitCode.INVALID_INPUT, ExitCode.INVALID_INPUT):
        hosts.launch()
        assert hosts.end_job(ExitCode.FINISHED) == expected
    hosts.launch()
    hosts.end_job(ExitCode.FAILED)
    assert hosts.catalog.run.ending.outcome.exit_code == 0
    hosts.launch(is_resume_forced=True)
    assert hosts.end_job(ExitCode.FINISHED) == 0
    hosts.launch()
    hosts.save_checkpoint(20)
    assert hosts.end_job(ExitCode.FINISHED) == 0


@pytest.mark.parametrize("exit_code", [0, ExitCode.FAILED, None])
def test_retry_after_an_undelivered_stop_job_repeats_the_request(hosts, exit_code):
    hosts.run_job(exit_code, stop_step=10, is_exported=False)
    assert hosts.launch() == hosts.tracker.repeated_request.step == 10
    assert hosts.end_job(ExitCode.FINISHED) == 0


def test_retry_after_a_delivered_stop_job_starts_no_generation(hosts):
    hosts.run_job(0, stop_step=10, is_exported=True)
    with pytest.raises(JobError) as error:
        hosts.launch()
    assert error.value.outcome.exit_code == ExitCode.INVALID_INPUT
    assert hosts.launch(is_resume_forced=True) == 10
    assert hosts.catalog.run.stop_request is None


def test_stop_job_beyond_the_saved_step_is_repeated_by_the_script(hosts):
    hosts.run_job(None, stop_step=11)
    assert hosts.launch() == 10
    assert hosts.catalog.run.stop_request is None


@pytest.mark.parametrize("has_metadata", [True, False])
def test_host_that_was_down_during_two_restarts_is_erased(hosts, has_metadata):
    for _ in range(3):  # The old run has the higher generation and step.
        hosts.run_job(None)
    old_metadata = hosts.metadata
    for restart_id in ("first", "second"):
        hosts.metadata = hosts.metadata if has_metadata else JobMetadata()
        assert hosts.launch({"job.script": "b"}, hosts=(0, 1), restart_id=restart_id) == 0
        hosts.save_checkpoint(5)
    hosts.metadata = old_metadata  # The returning host runs the coordinator.
    assert hosts.launch({"job.script": "b"}, hosts=(2, 1, 0)) == 5
    assert [store.list_checkpoints() for store in hosts.stores] == [[CheckpointId(1, 5)]] * 3


def test_restart_needs_no_quorum_of_the_earlier_run(hosts):
    hosts.run_job(None)
    assert hosts.launch(hosts=(0,), restart_id="first") == 0


def test_restart_discards_the_stores_of_several_runs(hosts):
    for index in ALL_HOSTS:
        hosts.metadata = JobMetadata()
        hosts.launch(hosts=(index,))
        hosts.save_checkpoint(10)
    with pytest.raises(JobError, match="different training runs"):
        hosts.launch()
    assert hosts.launch(restart_id="first") == 0
    assert not any(store.list_checkpoints() for store in hosts.stores)


def test_requeued_restart_resumes(hosts):
    hosts.launch(restart_id="job-7")
    hosts.save_checkpoint(5)
    hosts.metadata = JobMetadata()
    assert hosts.launch(restart_id="job-7") == 5
    assert hosts.launch(restart_id="job-8") == 0


def test_restart_never_discards_a_running_job(hosts):
    hosts.run_job(None)
    hosts.elect_leader(has_job_started=True, restart_id="first")
    with pytest.raises(JobError, match="still running"):
        hosts.tracker.follow_job(None, 10)
    hosts.launch(restart_id="first")
    hosts.save_checkpoint(5)
    hosts.elect_leader(has_job_started=True, restart_id="the restarted host's")
    hosts.tracker.follow_job(None, 10)
    assert hosts.catalog.saved.checkpoint_id.step == 5


def test_restart_on_another_host_alone_is_refused(hosts):
    hosts.elect_leader()
    hosts.tracker.restarting_hosts.add("main-1")
    with pytest.raises(JobError, match="--restart is set on host main-1"):
        hosts.tracker.accept_launch([])
    hosts.launch()
    hosts.tracker.restarting_hosts.add("main-2")
    with pytest.raises(JobError, match="--restart is set on host main-2"):
        hosts.tracker.follow_job(None, 10)


@pytest.mark.parametrize("exit_code", [ExitCode.FAILED, ExitCode.DIVERGED])
def test_launch_that_trains_nothing_keeps_the_failure(hosts, exit_code):
    hosts.run_job(exit_code)
    stop = Outcome(ExitCode.STOP_TIME, "reached job.stop_time")
    for later_code in ExitCode.TERMINATED, ExitCode.STALLED:
        hosts.launch()
        assert hosts.tracker.resolve_outcome(stop).exit_code == exit_code
        hosts.end_job(later_code)
        assert hosts.catalog.run.ending.outcome.exit_code == exit_code
    hosts.launch()
    hosts.save_checkpoint(11)
    assert hosts.tracker.resolve_outcome(stop) == stop
    hosts.tracker.record_ending(Outcome(ExitCode.FAILED, "evaluation"), False, provisional=stop)
    assert hosts.tracker.resolve_outcome(stop) == stop


def test_resume_may_name_another_copy_of_the_warm_start(hosts):
    identity = {WARM_START_KEY: "sunday", WARM_START_CONTENT_KEY: "100"}
    hosts.launch(identity)
    hosts.save_checkpoint(10)
    other_path = identity | {"job.initial_checkpoint": "/standby/sunday"}
    with pytest.raises(JobError, match=r"job\.initial_checkpoint"):
        hosts.launch(other_path | {WARM_START_CONTENT_KEY: "90"})
    assert hosts.launch(other_path) == 10


@pytest.mark.parametrize("key", ["job.initial_checkpoint", "job.initial_state"])
def test_run_of_release_0_3_resumes_with_another_copy_of_the_warm_start(hosts, key):
    recorded = {"job.initial_checkpoint": None, key: "/sunday", WARM_START_KEY: "sunday"}
    hosts.launch(recorded)
    hosts.catalog.update_run(parent=ParentRun("sunday", 100))
    hosts.save_checkpoint(10)
    other_path = recorded | {key: "/standby/sunday", WARM_START_CONTENT_KEY: "100"}
    change = {WARM_START_CONTENT_KEY: "90"} if "checkpoint" in key else {WARM_START_KEY: "friday"}
    with pytest.raises(JobError, match=key):
        hosts.launch(other_path | change)
    assert hosts.launch(other_path) == 10


def test_coordinators_that_lack_the_warm_start_may_have_their_own_working_directories(hosts):
    def launch_in(directory, night):
        inputs = {"job.initial_checkpoint": f"{directory}/nights/{night}/best"}
        return hosts.launch(inputs, output_directory=ascii(f"{directory}/nights/2"))

    launch_in("/first", 1)
    hosts.save_checkpoint(10)
    with pytest.raises(JobError, match=r"job\.initial_checkpoint"):
        launch_in("/second", 0)
    assert [launch_in(directory, 1) for directory in ("/second", "/first")] == [10, 10]


@pytest.mark.parametrize("metrics", [None, {"score": 1.0}])
def test_best_score_of_release_0_3_is_outdated_unless_the_training_script_computed_it(
    hosts, metrics
):
    hosts.launch({"job.evaluation_script": "a"})
    hosts.save_checkpoint(10)
    manifest = msgspec.structs.replace(hosts.catalog.saved, metrics=metrics)
    data = msgspec.json.encode({"manifest": manifest, "metrics": {"score": 1.0}})
    hosts.catalog.update_run(best=msgspec.json.decode(data, type=BestRecord))
    hosts.end_job(ExitCode.FAILED)
    hosts.launch({"job.evaluation_script": "b"})
    assert hosts.catalog.run.best.is_outdated == (metrics is None)


def test_extension_after_the_stop_time_stays_unfinished(hosts):
    hosts.launch(step_count=10)
    hosts.save_checkpoint(10)
    hosts.end_job(ExitCode.FINISHED)
    stop = Outcome(ExitCode.STOP_TIME, "reached job.stop_time")
    for _ in range(2):
        hosts.launch(step_count=20, is_after_stop_time=True)
        assert hosts.tracker.resolve_outcome(stop) == stop
        assert hosts.tracker.create_end_event(stop).is_repeated


def test_newer_checkpoint_of_a_late_store_needs_a_new_generation(hosts):
    hosts.launch()
    hosts.save_checkpoint(10)
    server, manifest = hosts._list_servers()[0], hosts.catalog.manifest
    newer = msgspec.structs.replace(manifest, checkpoint_id=CheckpointId(1, 20))
    server.stores = [msgspec.structs.replace(server.stores[0], manifests=[newer])]
    hosts.catalog.merge_reports([server])
    assert (hosts.catalog.generation, hosts.catalog.manifest) == (2, newer)


def test_stores_of_diverged_branches_are_refused(hosts):
    def create_branch(branch_id, base_generation):
        run = RunRecord(branch_ids=[branch_id])
        changes = {"run": run, "generation": 100_001, "base_generation": base_generation}
        return msgspec.structs.replace(record, **changes)

    hosts.launch()
    server, record = hosts._list_servers()[0], hosts.catalog.record
    hosts.catalog.record = create_branch("own", 100_001)
    for accepted in record, create_branch("interrupted", 1):
        server.stores = [msgspec.structs.replace(server.stores[0], record=accepted)]
        hosts.catalog.merge_reports([server])
    diverged = create_branch("other", 100_001)
    server.stores = [msgspec.structs.replace(server.stores[0], record=diverged)]
    with pytest.raises(JobError, match="has diverged"):
        hosts.catalog.merge_reports([server])
