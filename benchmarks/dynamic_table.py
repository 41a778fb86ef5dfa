"""Measure the memory and the step times of one shard of a dynamic table, without a network."""

import argparse
import resource
import time

import numpy as np
import psutil

from benchmarks.results import print_table
from ltps.tensors.layout import Layout
from ltps.tensors.model import DynamicOptions, GroupSpec, Initializer, ModelSpec, ParameterSpec
from ltps.tensors.shard_state import ShardState

_REPORT_COUNT = 10
_COLUMNS = ("Steps", "Rows", "MiB", "Extra bytes per row", "Peak", "p50 ms", "p99 ms", "Maximum ms")


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.dynamic_table", description=__doc__)
    parser.add_argument("--step-count", type=int, default=5000)
    parser.add_argument("--new-id-count", type=int, default=10_000, help="and as many known ids")
    parser.add_argument("--width", type=int, default=64)
    parser.add_argument("--expiry-step-count", type=int)
    arguments = parser.parse_args()
    width, new_count = arguments.width, arguments.new_id_count
    options = DynamicOptions(expiry_step_count=arguments.expiry_step_count)
    table = ParameterSpec(
        "table", (0, width), 0, True, Initializer("normal", (0, 1)), dynamic=options
    )
    state = ShardState(Layout(ModelSpec((table,), (GroupSpec("rowwise_adagrad", {}),)), 1), 0)
    gradient, generator = np.ones((2 * new_count, width), np.float32), np.random.default_rng(0)
    state.read_rows(1, np.arange(1))
    initial_size, durations, results = psutil.Process().memory_info().rss, [], []
    for step in range(arguments.step_count):
        max_age = min(step, arguments.expiry_step_count or step)
        ages = [0, generator.integers(1, max_age + 1, new_count)] if step else [0]
        ranks = np.concatenate([(step - age) * new_count + np.arange(new_count) for age in ages])
        ids = ranks * 0x61C8864680B583EB
        start_time = time.perf_counter()
        state.read_rows(1, ids)
        state.apply_rows(1, ids, gradient[: len(ids)], [{}], step)
        state.end_step(step)
        durations.append(1000 * (time.perf_counter() - start_time))
        if (step + 1) % (arguments.step_count // _REPORT_COUNT) == 0:
            row_count = state.dynamic_tables[1].rows.id_count
            peak_size = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10
            sizes = np.array([psutil.Process().memory_info().rss, peak_size]) - initial_size
            figures = [
                *sizes / row_count - 4 * (width + 1),
                *np.percentile(durations, (50, 99, 100)),
            ]
            results.append([step + 1, row_count, sizes[0] >> 20, *np.round(figures, 1)])
            durations = []
    print_table(_COLUMNS, results)


if __name__ == "__main__":
    main()
