import numpy as np
import pytest

from ltps.worker import array_spool


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_spool_is_a_copy_of_arrays_of_any_size(monkeypatch, is_disk_full):
    monkeypatch.setattr(array_spool, "RESERVED_DISK_BYTES", is_disk_full << 62)
    shapes = {"scalar": (), "empty": (0, 3), "odd": (511, 515), "large": (600, 600)}
    generator = np.random.default_rng(0)
    arrays = {name: generator.random(shape, np.float32) for name, shape in shapes.items()}
    expected = {name: array.copy() for name, array in arrays.items()}
    spool = array_spool.ArraySpool(arrays)
    for array in arrays.values():
        array.fill(0)
    np.testing.assert_equal(dict(spool), expected)
    assert isinstance(spool["large"], np.memmap) != is_disk_full
