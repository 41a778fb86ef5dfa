"""Tells a script that validates from one that hangs, and validation time from step time."""

import contextlib
import functools
import os
import sys
import time
import traceback
import warnings
from collections.abc import Callable
from typing import Any

import torch
from torch import nn
from torch._dynamo import eval_frame
from torch._dynamo.decorators import set_stance
from torch._dynamo.eval_frame import OptimizedModule
from torch.nn.modules.module import register_module_forward_pre_hook
from torch.utils.hooks import RemovableHandle

from ltps.control.clock import get_hang_timeout
from ltps.logs.script_events import ScriptPaused
from ltps.torch.model.remote_table import lookup_lock
from ltps.torch.validation.validated_buffers import ValidatedBuffers
from ltps.torch.validation.validated_weights import ValidatedWeights
from ltps.worker.child_processes import StopSignalMonitor, is_launcher_stopping
from ltps.worker.client import WorkerClient

_MIN_LOGGED_PAUSE_S = 0.02


class ValidationMonitor:
    """A pause is the time between two loops, or in which forward passes train nothing.

    The hook is global, because one on the model would be copied, pickled and scripted with it.
    """

    _hook: RemovableHandle | None = None
    """Shared, since a restarted script has a new Trainer."""
    _instance: "ValidationMonitor | None" = None

    def __init__(
        self,
        client: WorkerClient,
        model: nn.Module,
        is_step_open: Callable[[], bool],
        on_evaluation: Callable[[], None],
        on_training_pass: Callable[[], None],
        weights: ValidatedWeights | None,
        buffers: ValidatedBuffers | None,
        is_entered: Callable[[], bool],
    ) -> None:
        """The callbacks precede `model.eval()` and each forward pass in the respective mode."""
        self._client = client
        self._weights = weights
        self._buffers = buffers
        self._model = model
        self._module_ids = set(map(id, model.modules()))
        self._is_step_open = is_step_open
        self._is_entered = is_entered
        self._on_evaluation = on_evaluation
        self._on_training_pass = on_training_pass
        self._process_id = os.getpid()
        """A loader process inherits the hook."""
        self._script_signals = StopSignalMonitor()
        self._step_signals = StopSignalMonitor()
        """Since the last step."""
        self._eager_stance: set_stance | None = None
        self._pause_start: float | None = None
        self._step_end: float | None = None
        """When the previous step returned, until the next one's first forward pass."""
        client.script_clock.watch_thread(lambda: not (is_step_open() and model.training))
        self.remove_hook()
        _install_mode_wrapper()
        ValidationMonitor._instance = self
        warnings.filterwarnings("ignore", r"Using `torch.compile\(module\)` when there are global")
        ValidationMonitor._hook = register_module_forward_pre_hook(
            lambda module, inputs: (
                None if torch.compiler.is_compiling() else self._record_call(module)
            )
        )

    @classmethod
    def remove_hook(cls) -> None:
        if cls._instance:
            cls._instance.end_eager_passes()
        cls._instance = None
        if cls._hook:
            cls._hook.remove()

    def begin_eager_passes(self) -> None:
        """A compiled pass runs no hook, so its weights could not be checked.

        A stance that the script has set is neither replaced nor ended.
        """
        if self._weights and self._is_entered() and eval_frame._stance.stance == "default":
            with contextlib.suppress(RuntimeError):  # The caller is itself compiled.
                self._eager_stance = set_stance("force_eager")

    def end_eager_passes(self) -> None:
        if self._eager_stance and self._eager_stance.stance is eval_frame._stance:
            with contextlib.suppress(RuntimeError):
                self._eager_stance.__exit__(None, None, None)

    def begin_pause(self) -> None:
        if self._pause_start is None:
            self._pause_start = self._step_end or time.monotonic()

    def end_pause(self) -> None:
        if self._pause_start is not None:
            duration_s, self._pause_start = time.monotonic() - self._pause_start, None
            if duration_s >= _MIN_LOGGED_PAUSE_S:
                self._client.events.emit(ScriptPaused(round(1000 * duration_s, 3)))
        self._step_end = None

    def record_step_end(self) -> None:
        self._step_end, self._step_signals = time.monotonic(), StopSignalMonitor()
        self.reset_validation()
        self.end_eager_passes()

    def reset_validation(self) -> None:
        if self._weights:
            self._weights.reset_validation()
        if self._buffers:
            self._buffers.reset_validation()

    def discard_truncated_validation(self, values: dict[str, float]) -> None:
        """Do not return if a stop signal may have ended a process that the validation has read.

        The job's checkpoint then precedes the validation, so that a resume repeats it.
        """
        client = self._client
        is_best = client.config.checkpoint.best_metric in values
        # A validation may read a process of any age. A mean of the loss lets the steps continue.
        has_validated = is_best or self._pause_start is not None or not self._model.training
        if has_validated:
            self._script_signals.wait_after_child_exit()
        # An earlier signal that the launcher did not get was not sent to all processes.
        is_any_age = has_validated and is_launcher_stopping()
        if (self._script_signals if is_any_age else self._step_signals).is_data_suspect():
            client.wait_for_job_end(client.config.cluster.failure_timeout_s)
            if client.is_job_stopping() and is_launcher_stopping():
                client.wait_for_job_end(get_hang_timeout(client.config))
            client.restart_script()  # The job continues, and needs this worker's mean.

    def check_metrics(self, values: dict[str, float]) -> None:
        if self._weights:
            self._weights.check_metrics(values, eval_frame._stance.stance == "force_eager")
        if self._buffers:
            self._buffers.end_validation()

    def check_means(self, means: dict[str, float]) -> None:
        if self._buffers:
            self._buffers.check_means(means)

    def _record_call(self, module: nn.Module) -> None:
        self._client.script_clock.forward_pass_count += 1
        is_in_step = self._is_step_open() and self._model.training
        is_trained = is_in_step and torch.is_grad_enabled() and id(module) in self._module_ids
        if self._weights and not is_trained:
            # A compiled module's submodules run no hook.
            for item in module.modules() if isinstance(module, OptimizedModule) else [module]:
                self._weights.record_pass(item, id(item) in self._module_ids, is_in_step)
        if torch.is_grad_enabled() and id(module) not in self._module_ids:
            return  # A loss function, or a data loader's transform.
        if self._is_step_open() and (self._model.training or torch.is_grad_enabled()):
            self.end_pause()
        else:
            self.begin_pause()
        if id(module) in self._module_ids:
            is_training = self._model.training and module.training
            self._run_callback(self._on_training_pass if is_training else self._on_evaluation)
            if self._buffers and self._is_step_open() and torch.is_grad_enabled():
                self._buffers.reset_validation()
            elif self._buffers:
                self._run_callback(self._buffers.record_pass)

    def _run_callback(self, callback: Callable[[], None]) -> None:
        if os.getpid() == self._process_id:
            with lookup_lock:
                callback()


def _is_in_compiled_function() -> bool:
    """With `fullgraph`, a call that began eagerly raises if it ends under the default stance."""
    frames = traceback.walk_stack(sys._getframe())
    return any(frame.f_globals is vars(eval_frame) for frame, _ in frames)


@functools.cache
def _install_mode_wrapper() -> None:
    """A compiled model runs no hook, but a script still calls its `eval`."""
    set_mode = nn.Module.train

    @functools.wraps(set_mode)
    def train(module: nn.Module, mode: bool = True) -> Any:
        monitor = None if torch.compiler.is_compiling() else ValidationMonitor._instance
        if monitor and module is monitor._model:
            if mode:
                if not _is_in_compiled_function():
                    monitor.end_eager_passes()
            else:
                if monitor._weights:
                    monitor._run_callback(monitor._weights.record_eval_call)
                if monitor._buffers:
                    monitor._buffers.record_eval_call()
                monitor._run_callback(monitor._on_evaluation)
                monitor.begin_eager_passes()
        return set_mode(module, mode)

    nn.Module.train = train  # type: ignore[assignment]
