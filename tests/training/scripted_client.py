"""Runs a Trainer in the test's process, against a cluster whose faults the test chooses."""

import contextlib
import gc
import uuid
from unittest import mock

import numpy as np

from ltps.config.schema import JobConfig
from ltps.link.interfaces import Peer
from ltps.tensors.layout import DENSE_SEGMENT, DENSE_WIDTH, Layout
from ltps.torch import mark_transient
from ltps.torch.data.loader_history import needs_full_replay
from ltps.torch.restore.loop_draws import skipped_validation_flags
from ltps.torch.restore.loop_replay import replay_flags
from ltps.worker import client as client_module
from ltps.worker.client import ScriptRestart
from ltps.worker.epoch_calls import watch_classes
from ltps.worker.node import StepStart

ABSENT_STEP_COUNT = 2


class ProcessKilled(BaseException):
    pass


class ScriptedClient:
    """`faults` maps a version to what happens when the shards reach it for the first time.

    "checkpoint" saves it, and "rollback" restores the newest checkpoint. "step_count" and
    "preemption" end the job, which is then resumed. After "kill", a stateless loop misses
    ABSENT_STEP_COUNT steps, and a sequential job rolls back.
    """

    has_finished = has_pending_dense = has_step_record = False

    def __init__(self, faults, worker_index=0, worker_count=1, saved_state=None):
        mark_transient(self)
        cluster = {"worker_count": worker_count, "shard_count": 1}
        self.config = JobConfig(job={"script": "train.py"}, cluster=cluster)
        self.events = self.script_clock = mock.MagicMock()
        self.script_clock.forward_pass_count = 0
        self.restrict_data_scope = self.prefetch_rows = self.release_shards = lambda *_: None
        self.steps = {}
        """The `next_record` of each step that no rollback has undone."""
        self.records = {}
        """By step: the state for a successor. The key None has why there is none."""
        self.next_record = self.averaged_norm = None
        self.saved_state = self._newest_state = saved_state
        needs_full_replay.value = False
        for flags in replay_flags, skipped_validation_flags:
            flags[:] = bytes(len(flags))
        self._faults = dict(faults)
        self._index = worker_index
        self._generation, self._launch_id = 0, uuid.uuid4().hex
        self.is_sequential = False
        self._restore_checkpoint()

    def run_script(self, script):
        """Run `script` again after each fault that ends it, until it has finished."""
        watch_classes()
        gc.collect()  # The finalizer of an earlier test's open loop would set the random states.
        with mock.patch.object(client_module, "_current_client", self):
            while True:
                with contextlib.suppress(ScriptRestart, ProcessKilled):
                    script()
                    if self._start is not None:
                        return self.steps
                    self._restore_checkpoint()

    def _restore_checkpoint(self):
        self._generation, self._jump_step = self._generation + 1, None
        self._newest_state = self.saved_state
        self._first_step = self._step = self.saved_state.step if self.saved_state else 0
        self.steps = {step: record for step, record in self.steps.items() if step < self._step}
        self._create_start(self.saved_state)

    def _create_start(self, state=None, needs_state=False, is_rejoining=False):
        states = {self._index: state} if state else {}
        self._start = StepStart(
            *(self._generation, self._step, None, False, states, needs_state, {}),
            first_step=self._first_step,
            first_absent_step=max(self.steps, default=-1) + 1,
            is_rejoining=is_rejoining,
        )

    def begin_step(self, allows_pending_dense=False):
        if self._start is None or self._start.step == self._step:
            return self._start
        fault = self._faults.pop(self._step, None)
        if fault == "kill" and not self.is_sequential:
            self._jump_step = self._step = self._step + ABSENT_STEP_COUNT
        self._create_start(needs_state=fault == "checkpoint")
        if fault in ("step_count", "preemption"):
            self._launch_id = uuid.uuid4().hex
        if fault == "step_count":
            self._start = None
        elif fault == "kill" and self.is_sequential:
            self._restore_checkpoint()
        elif fault == "kill":
            self._create_start(self._newest_state, is_rejoining=True)
        elif fault == "preemption":
            self.saved_state = self._encode_offer()
        if fault in ("rollback", "preemption"):
            self._restore_checkpoint()
        if fault in ("kill", "preemption"):
            raise ProcessKilled
        return self._start

    def require_sequential_steps(self, step):
        self.is_sequential = True
        if has_missed_step := self._jump_step is not None and self._jump_step > step:
            self._restore_checkpoint()
        return not has_missed_step

    def wait_for_identity(self):
        return Peer(b"", ("", 0), "worker", self._index, "main")

    def declare_model(self, model, *_):
        self._layout = Layout(model, 1)
        return self._layout

    def get_partition(self, step):
        return self._index

    def get_launch_id(self):
        return self._launch_id

    def get_dense(self):
        return np.zeros((self._layout.segments[DENSE_SEGMENT].row_count, DENSE_WIDTH), np.float32)

    def restart_script(self, is_replay=False):
        raise ScriptRestart

    def set_loop_progress(self, *_):
        pass

    def is_finish_requested(self, step):
        return False

    def is_step_interrupted(self):
        return False

    def push_rows(self, tables, hyperparameters, is_flush, norm_limit):
        return True

    def push_gradient(self, gradient, hyperparameters, **_):
        self.steps[self._step] = self.next_record
        self._step += 1
        return True

    def submit_state(self, state):
        self._newest_state = state
        if self._start.needs_state:
            self.saved_state = state

    def submit_record(self, record):
        self.records[getattr(record, "step", None)] = record

    def is_checkpoint_step(self, step):
        return self._start.needs_state

    def offer_state(self, generation, step, encode):
        self._encode_offer = encode

    def offer_buffers(self, generation, step, encode):
        """No other worker asks for them."""

    def finish(self, state, retain_shards):
        self.saved_state = state
        return True
