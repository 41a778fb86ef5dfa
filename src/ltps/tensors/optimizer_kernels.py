"""Numba kernels for the update rules of `torch.optim`, restricted to selected rows.

Every update starts with (parameters, rows, gradient, sign, weight_decay): `gradient[i]` belongs to
`parameters[rows[i]]`, and `sign` is -1 to maximize. `counts[i]` is that row's update count,
starting at 1. As in PyTorch, coefficients are computed in float64 and elements in float32.
"""

import math
from collections.abc import Callable
from typing import Any

import numba
import numpy as np
from numba import boolean, float32, float64, int64

from ltps.tensors.layout import Ids, Values
from ltps.tensors.memory import prefetch_later_row

_MATRIX = float32[:, ::1]
_INDICES = numba.types.Array(int64, 1, "C", readonly=True)
_GRADIENT = numba.types.Array(float32, 2, "C", readonly=True)


def _compile_kernel(*argument_types: Any) -> Callable[[Callable[..., None]], Callable[..., None]]:
    signature = numba.void(_MATRIX, _INDICES, _GRADIENT, float32, float32, *argument_types)
    # The NumPy error model removes the zero-division checks that prevent vectorization.
    return numba.njit(signature, cache=True, nogil=True, error_model="numpy")


@_compile_kernel(_INDICES, _MATRIX, float32, float32, float64, boolean)
def update_sgd(
    parameters: Values,
    rows: Ids,
    gradient: Values,
    sign: float,
    weight_decay: float,
    counts: Ids,
    velocity: Values,
    learning_rate: float,
    momentum: float,
    dampening: float,
    nesterov: bool,
) -> None:
    for i, row in enumerate(rows):
        prefetch_later_row(parameters, rows, i)
        gain = np.float32(1 if counts[i] == 1 else 1 - dampening)
        for j in range(parameters.shape[1]):
            value = sign * gradient[i, j] + weight_decay * parameters[row, j]
            if momentum:
                average = momentum * velocity[row, j] + gain * value
                velocity[row, j] = average
                value = value + momentum * average if nesterov else average
            parameters[row, j] -= learning_rate * value


@numba.njit(numba.void(_MATRIX, _INDICES, float32, boolean[::1]), cache=True, nogil=True)
def mark_large_rows(values: Values, rows: Ids, threshold: float, is_large: np.ndarray) -> None:
    """Set `is_large` for those of `rows` that have a magnitude above `threshold`."""
    for row in rows:
        for j in range(values.shape[1]):
            if abs(values[row, j]) > threshold:
                is_large[row] = True
                break


@numba.njit(float32(_GRADIENT, int64), cache=True, nogil=True, error_model="numpy")
def _compute_mean_square(values: Values, row: int) -> np.float32:
    """Four explicit partial sums: `fastmath` would round differently for each vector width."""
    width = values.shape[1]
    sum0 = sum1 = sum2 = sum3 = np.float32(0)
    for j in range(width // 4):
        sum0 += values[row, 4 * j] * values[row, 4 * j]
        sum1 += values[row, 4 * j + 1] * values[row, 4 * j + 1]
        sum2 += values[row, 4 * j + 2] * values[row, 4 * j + 2]
        sum3 += values[row, 4 * j + 3] * values[row, 4 * j + 3]
    for j in range(width // 4 * 4, width):
        sum0 += values[row, j] * values[row, j]
    return (sum0 + sum1 + (sum2 + sum3)) / np.float32(width)


@_compile_kernel(_INDICES, _MATRIX, float64, float64, float32)
def update_adagrad(
    parameters: Values,
    rows: Ids,
    gradient: Values,
    sign: float,
    weight_decay: float,
    counts: Ids,
    square_sum: Values,
    learning_rate: float,
    learning_rate_decay: float,
    epsilon: float,
) -> None:
    """Row-wise Adagrad if `square_sum` has one column; both rules agree for rows of width 1."""
    width = parameters.shape[1]
    for i, row in enumerate(rows):
        prefetch_later_row(parameters, rows, i)
        prefetch_later_row(square_sum, rows, i)
        step_size = np.float32(learning_rate / (1 + (counts[i] - 1) * learning_rate_decay))
        if square_sum.shape[1] == width:
            for j in range(width):
                value = sign * gradient[i, j] + weight_decay * parameters[row, j]
                total = square_sum[row, j] + value * value
                square_sum[row, j] = total
                parameters[row, j] -= step_size * value / (np.sqrt(total) + epsilon)
        else:
            square_sum[row, 0] += _compute_mean_square(gradient, i)
            scale = sign * step_size / (np.sqrt(square_sum[row, 0]) + epsilon)
            for j in range(width):
                parameters[row, j] -= scale * gradient[i, j]


@_compile_kernel(_INDICES, *[_MATRIX] * 3, *[float64] * 4, float32, boolean, boolean)
def update_adam(
    parameters: Values,
    rows: Ids,
    gradient: Values,
    sign: float,
    weight_decay: float,
    counts: Ids,
    first_moment: Values,
    second_moment: Values,
    max_second_moment: Values,
    learning_rate: float,
    beta1: float,
    beta2: float,
    epsilon: float,
    parameter_scale: float,
    amsgrad: bool,
    is_sparse: bool,
) -> None:
    gain1, gain2, decay2 = np.float32(1 - beta1), np.float32(1 - beta2), np.float32(beta2)
    step_size = offset = np.float32(0)
    for i, row in enumerate(rows):
        if is_sparse:
            prefetch_later_row(parameters, rows, i)
            prefetch_later_row(first_moment, rows, i)
            prefetch_later_row(second_moment, rows, i)
        if i == 0 or counts[i] != counts[i - 1]:
            correction = math.sqrt(1 - beta2 ** float(counts[i]))
            step_size = np.float32(learning_rate * correction / (1 - beta1 ** float(counts[i])))
            # SparseAdam adds epsilon before the bias correction, Adam after it.
            offset = np.float32(epsilon if is_sparse else epsilon * correction)
        for j in range(parameters.shape[1]):
            parameter = parameters[row, j]
            value = sign * gradient[i, j] + weight_decay * parameter
            first = first_moment[row, j] + gain1 * (value - first_moment[row, j])
            second = decay2 * second_moment[row, j] + gain2 * value * value
            first_moment[row, j] = first
            second_moment[row, j] = second
            if amsgrad:
                second = max(second, max_second_moment[row, j])
                max_second_moment[row, j] = second
            update = step_size * first / (np.sqrt(second) + offset)
            parameters[row, j] = parameter_scale * parameter - update


@_compile_kernel(*[_MATRIX] * 3, float32, float64, float32, float32, boolean)
def update_rmsprop(
    parameters: Values,
    rows: Ids,
    gradient: Values,
    sign: float,
    weight_decay: float,
    second_moment: Values,
    velocity: Values,
    first_moment: Values,
    learning_rate: float,
    alpha: float,
    epsilon: float,
    momentum: float,
    centered: bool,
) -> None:
    decay, gain = np.float32(alpha), np.float32(1 - alpha)
    for i, row in enumerate(rows):
        for j in range(parameters.shape[1]):
            value = sign * gradient[i, j] + weight_decay * parameters[row, j]
            variance = decay * second_moment[row, j] + gain * value * value
            second_moment[row, j] = variance
            if centered:
                mean = first_moment[row, j] + gain * (value - first_moment[row, j])
                first_moment[row, j] = mean
                # Rounding can make the difference negative, where PyTorch produces NaN.
                variance = max(variance - mean * mean, np.float32(0))
            value /= np.sqrt(variance) + epsilon
            if momentum:
                value += momentum * velocity[row, j]
                velocity[row, j] = value
            parameters[row, j] -= learning_rate * value
