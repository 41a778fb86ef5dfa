"""Writes synthetic queries, in which drivers choose the route with the lowest hidden cost."""

import numpy as np
import pyarrow
from pyarrow import parquet
from ranker import CANDIDATE_COUNT, DATA_DIRECTORY, SEGMENT_COUNT

generator = np.random.default_rng(0)
segment_costs = generator.normal(size=SEGMENT_COUNT)


def generate_query() -> dict[str, object]:
    lengths = generator.integers(3, 12, CANDIDATE_COUNT)
    routes = [generator.integers(SEGMENT_COUNT, size=length) for length in lengths]
    distances = generator.random(CANDIDATE_COUNT)
    costs = np.add(distances, [segment_costs[route].sum() for route in routes])
    return {"segments": routes, "distances": distances, "choice": costs.argmin()}


DATA_DIRECTORY.mkdir(exist_ok=True)
for name in ["held-out", *(f"train-{index}" for index in range(7))]:
    table = pyarrow.Table.from_pylist([generate_query() for _ in range(3_000)])
    parquet.write_table(table, DATA_DIRECTORY / f"{name}.parquet")
