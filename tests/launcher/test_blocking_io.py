"""No event loop waits for a disk, either in a system call of its own or behind another thread."""

import re
from collections import Counter

from ltps.exchange.assignment import ExitCode
from tests.launcher.scripts import ENDLESS_STEP_COUNT, EVALUATION_SCRIPT, create_script
from tests.support.jobs import wait_until
from tests.support.scripts import wait_for_script

MARK_LOOPS = """
import os
from ltps.launcher.runtime import configure_environment
configure_environment()
from ltps.launcher.host import HostLauncher
from ltps.link.transport.event_loop import EventLoop

def mark_calls(function, get_role):
    def call_function(self, *arguments):
        os.access(f"/loop-start/{get_role()}", os.F_OK)
        os.close(os.open(__file__, os.O_RDONLY))  # The test must find this call.
        try:
            return function(self, *arguments)
        finally:
            os.access("/loop-end/", os.F_OK)
    return call_function

def read_role():
    name = open("/proc/self/comm").read().strip()
    return name.removeprefix("ltps-") if name.startswith("ltps-") else "launcher"

EventLoop.run = mark_calls(EventLoop.run, read_role)
HostLauncher._supervise_job = mark_calls(HostLauncher._supervise_job, lambda: "supervisor")
"""
ROLES = {"coordinato", "server", "relay", "worker", "launcher", "supervisor"}
"""Linux truncates a process's name to 15 bytes."""
TRACED_CALLS = (
    "%file,%fstat,read,write,pread64,pwrite64,readv,writev,preadv,pwritev,fsync,fdatasync,"
    "ftruncate,fallocate,flock,getdents64,sendfile,msync"
)
DISK_PATH = re.compile(r'\w+\((?:AT_FDCWD<[^>]*>, )?(?:\d+<(?=/)|")(?!/proc\b|/sys/|/dev/|/memfd:)')
"""A call whose first path, or whose descriptor, is a file of a disk."""
DYNAMIC_TABLE = """
model.table = ltps.torch.DynamicEmbedding(4)
ids = torch.arange(500)
"""
USE_TABLE = "model.table(ids).sum().backward()"
STALL_LOG_WRITES = """
import os, time
from ltps.logs.segments import SegmentWriter

append_lines = SegmentWriter.append_lines

def append_after_stall(self, lines):
    while os.path.exists(os.environ["STALL_PATH"]):
        time.sleep(0.02)
    append_lines(self, lines)

SegmentWriter.append_lines = append_after_stall
"""


def install_patch(directory, monkeypatch, source):
    (directory / "sitecustomize.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")


def find_disk_calls(trace_paths):
    """Count the loops' system calls on files, by role and call."""
    calls = Counter()
    for path in trace_paths:
        role = None
        for line in path.read_text(errors="replace").splitlines():
            if marker := re.search(r'"/loop-(?:start|end)/([^"]*)"', line):
                role = marker[1]
            elif role and DISK_PATH.match(line):
                calls[role, line[:400]] += 1
    return calls


def test_no_loop_makes_a_system_call_on_a_file(jobs, tmp_path, monkeypatch):
    """Covers start-up, packet loss, checkpoints, evaluations, a rollback and a handover."""

    def start_host(name, **options):
        prefix = ["strace", "-ff", "--seccomp-bpf", "-DD", "-y", "-s0", f"--trace={TRACED_CALLS}"]
        prefix += ["--signal=none", f"--output={tmp_path}/trace-{name}"]
        faults = [{"drop": 0.15}]
        return jobs.start_node(job_file, name, command_prefix=prefix, faults=faults, **options)

    install_patch(tmp_path, monkeypatch, MARK_LOOPS)
    (tmp_path / "evaluate.py").write_text(EVALUATION_SCRIPT)
    settings = {
        "job.step_count": ENDLESS_STEP_COUNT,
        "job.evaluation_script": tmp_path / "evaluate.py",
        "cluster.shard_count": 3,
        "checkpoint.interval_s": 1,
        "checkpoint.best_metric": "weight",
        "checkpoint.best_mode": "max",
    }
    job_file = jobs.write_job(create_script(DYNAMIC_TABLE, USE_TABLE), settings)
    job = start_host("first", worker_count=2, server_count=2, run_coordinator=True)
    leaving = start_host("second", server_count=1)
    job.wait_for_event("metrics", source="evaluation")
    job.signal_node("server:0")
    job.signal_node("worker:1")
    job.wait_for_event("checkpoint_saved", lambda event: event["generation"] > 1)
    # A drain needs two other servers for the replicas.
    wait_until(lambda: sum(e["name"] == "server:0" for e in job.read_events("node_joined")) > 1)
    leaving.process.terminate()
    leaving.wait_for_exit(ExitCode.TERMINATED)
    job.process.terminate()
    job.wait_for_exit(ExitCode.TERMINATED)

    calls = find_disk_calls(tmp_path.glob("trace-*"))
    planted_calls = Counter({key: calls[key] for key in calls if "sitecustomize.py" in key[1]})
    assert {role for role, _ in planted_calls} >= ROLES
    calls -= planted_calls
    assert not calls, "\n".join(f"{count} times in {key}" for key, count in calls.most_common(40))


def test_stalled_log_disk_delays_no_step_and_a_kill_loses_no_event(jobs, tmp_path, monkeypatch):
    def wait_for_steps(count):
        target = steps_path.stat().st_size + count
        wait_until(lambda: steps_path.stat().st_size >= target)

    stall_path, steps_path, hold_path = (tmp_path / name for name in ("stall", "steps", "hold"))
    install_patch(tmp_path, monkeypatch, STALL_LOG_WRITES)
    monkeypatch.setenv("STALL_PATH", str(stall_path))
    in_step = f"""
    {USE_TABLE}
    if os.environ["RANK"] == "1":
        trainer.log_metrics({{"pid": os.getpid()}})
        with open({str(steps_path)!r}, "a") as file: file.write("x")
        while os.path.exists({str(hold_path)!r}):
            open({str(tmp_path / "waiting")!r}, "w").close()
            time.sleep(0.02)
    """
    settings = {"job.step_count": ENDLESS_STEP_COUNT}
    job = jobs.start_job(jobs.write_job(create_script(DYNAMIC_TABLE, in_step), settings))
    job.wait_for_step(5)
    worker = job.get_process("worker:1")
    stall_path.touch()
    wait_for_steps(300)
    hold_path.touch()  # A kill during a push could leave a partial batch, and so cause a rewind.
    wait_for_script(jobs, job)
    step_count = steps_path.stat().st_size
    job.signal_node("worker:1")
    hold_path.unlink()
    wait_for_steps(50)  # The worker was restarted.
    stall_path.unlink()
    job.process.terminate()
    job.wait_for_exit(ExitCode.TERMINATED)

    records = job.read_events(incarnation=worker["incarnation"])
    assert sorted(record["sequence"] for record in records) == list(range(len(records)))
    assert sum(record["event"] == "metrics" for record in records) >= step_count - 1
    assert len(job.read_events("generation_started")) == 1
