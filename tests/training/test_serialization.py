import random
from collections import Counter, OrderedDict, deque

import numpy as np
import pytest
import torch

from ltps.torch.restore.serialization import decode_value, encode_value


def test_values_keep_their_types():
    value = {
        "containers": [(1, 2.5), {3}, deque("ab", 4), Counter("aab"), OrderedDict(a=None)],
        (1, "key"): [True, b"\xff", float("inf"), -(2**63), 2**64],
        "numpy": [np.arange(6, dtype=np.int16).reshape(2, 3).T, np.float64(1.5), np.array(2)],
        "tensors": [torch.ones(2, 3, dtype=torch.bfloat16).T, torch.tensor(7), torch.empty(0)],
        "generators": [np.random.default_rng(0).bit_generator.state, random.Random(0).getstate()],
    }
    assert repr(decode_value(encode_value(value, "state"))) == repr(value)


def test_unsupported_value_is_named_by_its_path():
    with pytest.raises(TypeError, match=r"state\['hooks'\]\[1\] has type function"):
        encode_value({"hooks": [1, lambda: None]}, "state")


def test_tensor_of_a_dtype_that_safetensors_lacks_is_restored():
    value = torch.randn(2, 3, dtype=torch.complex128).conj().T
    torch.testing.assert_close(decode_value(encode_value(value, "state")), value, rtol=0, atol=0)
