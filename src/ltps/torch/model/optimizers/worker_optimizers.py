"""Runs the optimizers that the shards lack on every worker (journal/worker-optimizers.md).

The shards publish the averaged gradient in the rows of those parameters. A step waits for every
worker, and a worker pushes it only after it has applied the previous one, so none misses a version.
"""

import contextlib
import random
import threading
from collections.abc import Iterator, Mapping

import msgspec
import numpy as np
import torch
from torch import Tensor

from ltps.control.optimizer_messages import OptimizerSnapshotRequested
from ltps.exchange.assignment import ExitCode, OptimizerSnapshot
from ltps.exchange.wire.payloads import StepSummary
from ltps.logs.table_events import ModelNotice
from ltps.tensors.alignment import allocate_rows
from ltps.tensors.layout import DENSE_WIDTH, Layout, Values
from ltps.tensors.optimizers import NO_GRADIENT
from ltps.torch.model.checksum import compute_checksums
from ltps.torch.model.gradient_edits import suspend_monitor
from ltps.torch.model.optimizers.state_encoding import OptimizerState
from ltps.torch.model.schedule import Schedule
from ltps.torch.restore.random_state import GeneratorSet
from ltps.torch.restore.serialization import decode_value, encode_value
from ltps.worker.client import WorkerClient

COMPARISON_INTERVAL = 100
"""In steps. Workers on different CPUs differ after every step, and a copy costs several steps."""
MAX_SNAPSHOT_BYTES = 600 << 20
"""It travels in one reliable message, with a worker's state."""


class WorkerOptimizers:
    def __init__(
        self, client: WorkerClient, schedule: Schedule, names: Mapping[Tensor, str]
    ) -> None:
        self.position = (0, 0)
        self.is_reference = False
        """See `SnapshotSource` for both."""
        self._client = client
        self._schedule = schedule
        self._parameters = {name: parameter for parameter, name in names.items()}
        self._states = {}
        for item in schedule.worker_optimizers:
            if client.config.sync.omit_late_workers:
                raise ValueError(
                    f"sync.omit_late_workers = true does not support {item.description}: the "
                    "workers run that optimizer, so each needs the gradient of every step"
                )
            with item.unlock_optimizer():
                self._states[item] = OptimizerState(item.optimizer, names)
        self._lock = threading.Lock()
        self._snapshot_position: tuple[int, int] | None = None
        """None while the script's thread may change the weights or the state."""
        self._checksum = 0
        self._has_stepped = self._has_drifted = False

    def bind_values(self, layout: Layout, published: Values) -> Values:
        """Return the array for the model's dense parameters, which never holds a gradient."""
        self._layout, self._published = layout, published
        self._values = allocate_rows(len(published), DENSE_WIDTH, np.zeros)
        row_count = sum(map(len, layout.worker_rows.values()))
        self._weights = allocate_rows(row_count, DENSE_WIDTH, np.zeros)
        """A copy that stays valid while the script has swapped in other weights."""
        self._storages: dict[str, Tensor] = {}
        self._client.set_snapshot_source(self)
        return self._values

    def _view_parameter(self, array: Values, rows: range, name: str) -> Tensor:
        shape = self._parameters[name].shape
        return torch.from_numpy(array[rows.start : rows.stop]).view(-1)[: shape.numel()].view(shape)

    def _get_weights(self, name: str) -> Tensor:
        return self._view_parameter(self._weights, self._layout.worker_rows[name], name)

    @torch.inference_mode(False)
    def load_published_values(self) -> None:
        """Call this whenever the worker's node may have written the published array."""
        client, layout = self._client, self._layout
        if not self._storages:
            self._storages = {name: self._parameters[name].data for name in layout.worker_rows}
            self._read_initial_weights()
        if client.has_finished:
            if snapshot := client.get_final_snapshot():
                self._load_weights(snapshot)
        elif published := client.get_dense_version():
            self._follow_version(*published)
        elif not self.position[0] and client.is_step_interrupted():
            client.restart_script()  # The `with` block must begin with the job's parameters.
        for name, rows in layout.dense_rows.items():
            own_rows = layout.worker_rows.get(name, rows)
            source = self._weights if name in layout.worker_rows else self._published
            self._values[rows.start : rows.stop] = source[own_rows.start : own_rows.stop]

    def _read_initial_weights(self) -> None:
        for name in self._layout.worker_rows:
            rows = self._layout.dense_rows[name]
            self._get_weights(name).copy_(self._view_parameter(self._published, rows, name))

    def _follow_version(self, generation: int, version: int, summary: StepSummary | None) -> None:
        is_restore = generation != self.position[0]
        if (generation, version) == self.position or (is_restore and self._has_stepped):
            return  # After a rollback, the script starts again before it trains another step.
        with self._lock:
            self._snapshot_position = None
        if is_restore:
            self._read_initial_weights()
            if not self._copy_snapshot(OptimizerSnapshotRequested(generation, version)):
                self._client.restart_script()  # That rolls the job back, unless it has done so.
        elif summary and summary.reference and summary.step == self.position[1] == version - 1:
            self._run_step(summary)
            index, checksum = summary.reference
            self.is_reference = index == self._client.wait_for_identity().index
            if checksum and self._checksum not in (0, checksum):  # A resent step has none.
                self._copy_reference(generation, version, index)
        else:
            raise RuntimeError(f"version {version} does not follow version {self.position[1]}")
        self._checksum = 0 if version % COMPARISON_INTERVAL else self.compute_checksum()
        self._snapshot_position = generation, version
        self.position = generation, version
        self._client.set_weights_checksum(self._checksum)

    def _copy_reference(self, generation: int, version: int, index: int) -> None:
        self._copy_snapshot(OptimizerSnapshotRequested(generation, version, index))
        if not self._has_drifted:
            self._has_drifted = True
            message = (
                "the workers' optimizers give different weights, as on different CPUs; every "
                f"{COMPARISON_INTERVAL} steps, such a worker copies those of worker:{index}"
            )
            self._client.events.emit(ModelNotice(message))

    def _copy_snapshot(self, request: OptimizerSnapshotRequested) -> bool:
        if (reply := self._client.fetch_optimizer_snapshot(request)) and reply.snapshot:
            self._load_weights(reply.snapshot)
            saved = decode_value(reply.snapshot.state)
            for item, state in self._states.items():
                if state.key in saved:
                    self._schedule.add_optimizer_keys(state.load_values(saved[state.key]))
                else:
                    message = f"{item.description} has other parameters, so its state starts anew"
                    is_resumed = request.version > 0
                    self._client.events.emit(ModelNotice(message, is_resumed, is_resumed))
        return reply is not None and reply.is_available

    def _load_weights(self, snapshot: OptimizerSnapshot) -> None:
        if snapshot.weights:
            self._weights.reshape(-1)[:] = np.frombuffer(snapshot.weights, np.float32)

    def _read_gradient(self, name: str) -> Tensor | None:
        """Return a copy, which the optimizer may keep, or None if no worker had a gradient."""
        rows = self._layout.dense_rows[name]
        values = self._published[rows.start : rows.stop]
        if (is_unused := values[:, 0] == NO_GRADIENT).all():
            return None
        values[is_unused] = 0  # The shards have discarded these rows as non-finite.
        return self._view_parameter(self._published, rows, name).clone()

    def _run_step(self, summary: StepSummary) -> None:
        gradients = {name: self._read_gradient(name) for name in self._storages}
        is_first, self._has_stepped = not self._has_stepped, True
        if all(gradient is None for gradient in gradients.values()):
            return
        hyperparameters = msgspec.msgpack.decode(summary.hyperparameters)
        with (
            self._expose_parameters(gradients),
            self._schedule.substitute_options(hyperparameters),
            self._share_generators(summary.step),
            torch.autocast("cpu", enabled=False),
            torch.enable_grad(),
            suspend_monitor(),
        ):
            for item, state in self._states.items():
                with item.unlock_optimizer():
                    item.optimizer.step()
                    state.record_mappings()
        if is_first:
            self._encode_state()  # Refuse now what the first checkpoint could not hold.

    @contextlib.contextmanager
    def _expose_parameters(self, gradients: dict[str, Tensor | None]) -> Iterator[None]:
        parameters = {name: self._parameters[name] for name in gradients}
        script_values = [parameter.data for parameter in parameters.values()]
        for name, parameter in parameters.items():
            parameter.data = self._storages[name].copy_(self._get_weights(name))
            parameter.grad = gradients[name]
        # A new version would count as a modification by the script.
        with torch.autograd._unsafe_preserve_version_counter(tuple(parameters.values())):
            yield
        for (name, parameter), values in zip(parameters.items(), script_values, strict=True):
            self._get_weights(name).copy_(parameter.data)
            parameter.data, parameter.grad = values, None

    @contextlib.contextmanager
    def _share_generators(self, step: int) -> Iterator[None]:
        """An optimizer that draws random numbers must get the same ones on all workers."""
        generators, job_seed = GeneratorSet(), abs(self._client.config.job.seed)
        with generators.substitute_states(generators.get_states()):
            seed = int(np.random.SeedSequence([job_seed, step]).generate_state(1)[0])
            for set_seed in (torch.default_generator.manual_seed, np.random.seed, random.seed):
                set_seed(seed)
            yield

    def _encode_state(self) -> bytes:
        values = {}
        for item, state in self._states.items():
            try:
                values[state.key] = state.save_values(self._schedule.optimizer_keys)
            except TypeError as error:
                raise TypeError(f"{item.description} is not supported: {error}") from None
        data = encode_value(values, "optimizer.state")
        if (byte_count := len(data) + self._weights.nbytes) > MAX_SNAPSHOT_BYTES:
            names = " and ".join(item.description for item in self._states)
            raise ValueError(
                f"the weights and the state of {names} take {byte_count} bytes; the limit is "
                f"{MAX_SNAPSHOT_BYTES}. Give large parameters an optimizer that the shards run"
            )
        return data

    def compute_checksum(self) -> int:
        return int(compute_checksums(self._weights, np.array([0, self._weights.size]))[0])

    def take_snapshot(self, generation: int, version: int) -> OptimizerSnapshot | None:
        with self._lock:
            if self._snapshot_position != (generation, version):
                return None
            try:
                state = self._encode_state()
            except (TypeError, ValueError) as error:
                self._client.fail(ExitCode.INVALID_INPUT, str(error))
                return None
            weights = self._weights.tobytes()
            return OptimizerSnapshot(version, self.compute_checksum(), weights, state)
