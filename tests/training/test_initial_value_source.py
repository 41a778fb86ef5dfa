import tracemalloc
from types import SimpleNamespace

import numpy as np

from ltps.checkpoint.format import get_part_names
from ltps.checkpoint.replication import RANGE_SIZE
from ltps.tensors.initializers import create_initial_state
from ltps.tensors.layout import Layout
from ltps.tensors.model import ModelSpec, ParameterSpec
from ltps.worker.initial_value_source import InitialValueSource
from tests.support.initial_rows import encode_initial_rows


def test_ranges_in_any_order_need_no_copy_of_the_part():
    values = np.random.default_rng(0).random((200_000, 64), np.float32)
    layout = Layout(ModelSpec((ParameterSpec("weight", values.shape, None),), ()), 1)
    expected = encode_initial_rows(layout, 0, {"weight": values})
    assert np.array_equal(create_initial_state(layout, 0, 0, expected).parameters[0], values)
    source = InitialValueSource(layout, {"weight": values}, None)
    tracemalloc.start()
    try:
        for offset in (*range(0, len(expected), RANGE_SIZE), 7 * RANGE_SIZE):
            request = SimpleNamespace(part=get_part_names(1)[0], offset=offset)
            size, data = source.read_range(request, 0)
            assert (size, data) == (len(expected), expected[offset : offset + RANGE_SIZE])
        assert tracemalloc.get_traced_memory()[1] < values.nbytes / 2
    finally:
        tracemalloc.stop()
