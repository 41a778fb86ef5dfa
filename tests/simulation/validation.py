"""Adds validation passes to the simulator's training script."""

from collections import defaultdict

import numpy as np

from ltps.control.tensor_sums import decode_array, encode_array
from ltps.simulation import Scenario, create_config
from ltps.simulation.oracle import Oracle
from ltps.simulation.runner import Simulation
from ltps.simulation.workload import WorkloadOptions
from ltps.worker.node import WorkerNode


class ValidatedSimulation(Simulation):
    """Worker W of 3 offers `scores[step] + W - 1` before each step of `scores`."""

    def __init__(
        self, monkeypatch, scores: dict[int, float], settings=None, sequential_step=None, **options
    ):
        self.scores = scores
        self.uses_sums = False
        """Whether the workers get their means through `sum_tensors`."""
        self.means = defaultdict(dict)
        """By step and worker."""
        self.wait_times = defaultdict(list)
        """By step: the seconds that each call of `average_metrics` took."""
        self.on_offer = self.on_result = lambda step, index: None
        begin_step = WorkerNode.begin_step
        monkeypatch.setattr(
            WorkerNode,
            "begin_step",
            lambda node, on_ready, *options: begin_step(
                node, lambda start: self._validate(node, start, on_ready), *options
            ),
        )
        config = create_config({"sync.step_deadline_ms": None} | (settings or {}))
        workload = WorkloadOptions(counter_rows_per_step=1, sequential_step=sequential_step)
        super().__init__(Scenario(config=config, workload=workload, **options))

    def _validate(self, node, start, on_ready):
        if start is None or start.step not in self.scores:
            on_ready(start)
            return
        step, index = start.step, node.control.identity.index
        state = Oracle.create_worker_state(index, step)
        node.control.offers.add_offer(start.generation, step, lambda: state)

        def offer_metrics(now):
            self.on_offer(step, index)
            offer_time = self.scheduler.now

            def continue_training(means):
                if node.is_step_interrupted():
                    node.begin_step(on_ready)
                    return
                self.means[step][index] = means["score"]
                self.wait_times[step].append(self.scheduler.now - offer_time)
                self.on_result(step, index)
                on_ready(start)

            def divide_sum(sums):
                continue_training({"score": decode_array(sums["score"]).item() / 3})

            score = self.scores[step] + index - 1
            if self.uses_sums:
                arrays = {"score": encode_array(np.array(score))}
                node.average_metrics({}, 0, divide_sum, arrays=arrays)
            else:
                node.average_metrics({"score": score}, 1, continue_training)

        node.context.executor.call_later(0.001 + 0.01 * index, offer_metrics)
