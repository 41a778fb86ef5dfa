"""Converts the arguments and the results of `Trainer.sum_tensors`."""

from typing import Any

import numpy as np
import torch
from torch import Tensor

from ltps.control.tensor_sums import EncodedArray, EncodedArrays, decode_array, encode_array


def encode_tensor(value: Any, name: str) -> EncodedArray:
    if isinstance(value, Tensor):
        value = value.detach().to_dense()
        is_narrow = value.is_floating_point() and value.dtype != torch.float64
        value = (value.float() if is_narrow else value).numpy(force=True)
    array = np.asarray(value)
    if array.dtype.kind not in "biuf":
        raise TypeError(f"sum_tensors needs real numbers, but {name!r} has dtype {array.dtype}")
    return encode_array(array.astype(np.float32) if array.dtype == np.float16 else array)


def decode_tensors(arrays: EncodedArrays) -> dict[str, Tensor]:
    return {name: torch.tensor(decode_array(array)) for name, array in arrays.items()}
