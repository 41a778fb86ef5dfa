"""Without `get_ids`, learns where a batch holds each lookup's ids, to request all rows at once.

Each lookup that has to wait for rows is compared with the batch's integer tensors. A prediction is
only a hint for the current step, so it never changes a result (journal/id-prediction.md).
"""

import copy
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from ltps.tensors.layout import Ids
from ltps.torch.model.remote_table import RemoteTable

_Features = dict[tuple[Any, ...], np.ndarray]
"""The integer tensors of a batch, by their path in it."""

_INTEGER_DTYPES = (torch.int64, torch.int32, torch.int16, torch.int8, torch.uint8)
_MAX_DEPTH = 4
_MAX_CHILD_COUNT = 1024
_MAX_VISITED_COUNT = 4096
_MAX_SUPERSET_RATIO = 8
_MAX_BACKOFF_EXPONENT = 8


class _IdSource(NamedTuple):
    """The ids `feature.take(index, axis) % modulus + offset`; None omits an operation."""

    path: tuple[Any, ...]
    axis: int | None = None
    axis_index: int = 0
    modulus: int | None = None
    offset: int = 0

    def compute_ids(self, features: _Features) -> np.ndarray:
        try:
            ids = features[self.path]
            if self.axis is not None:
                ids = ids[(slice(None),) * self.axis + (self.axis_index, ...)]
        except LookupError:  # This batch has another structure.
            return np.empty(0, np.int64)
        ids = ids.astype(np.int64, copy=False)
        ids = ids % self.modulus if self.modulus else ids
        return ids + self.offset if self.offset else ids


@dataclass
class _Lookup:
    """The n-th lookup of a batch in one table."""

    sources: list[_IdSource] = field(default_factory=list)
    search_count: int = 0
    next_search_batch: int = 0


class IdPredictor:
    def __init__(self, tables: Iterable[RemoteTable]) -> None:
        self._lookups: defaultdict[tuple[RemoteTable, int], _Lookup] = defaultdict(_Lookup)
        self._lookup_counts: Counter[RemoteTable] = Counter()
        self._batch: Any = None
        self._features: _Features | None = None
        self._batch_count = 0
        for table in tables:
            table.on_lookup = self._observe_lookup

    def observe_batch(self, batch: Any) -> None:
        """Learn from the following lookups, which are those of `batch`."""
        self._batch, self._features = batch, None
        self._batch_count += 1
        self._lookup_counts.clear()

    def predict_ids(self, batch: Any) -> dict[str, Ids]:
        """Return, by table name, the sorted unique ids that `batch` is expected to look up."""
        if len(self._lookups) < 2:  # A single lookup takes one round trip either way.
            return {}
        features, arrays = _find_features(batch), defaultdict(list)
        for (table, _), lookup in self._lookups.items():
            for source in lookup.sources:
                arrays[table].append(source.compute_ids(features))
        predictions = {table.name: table.get_valid_ids(items) for table, items in arrays.items()}
        return {name: ids for name, ids in predictions.items() if len(ids)}

    def release_batch(self) -> None:
        """Ignore lookups, such as those of a validation pass, until the next batch."""
        self._batch = self._features = None

    def _observe_lookup(self, table: RemoteTable, ids: Ids, has_waited: bool) -> None:
        if self._batch is None:
            return
        self._lookup_counts[table] += 1
        if not (has_waited and len(ids)):
            return
        lookup = self._lookups[table, self._lookup_counts[table]]
        if self._batch_count >= lookup.next_search_batch:
            features = self._features = self._features or _find_features(self._batch)
            source = _find_elementwise_source(features, ids, table.shape[0])
            lookup.sources = [source] if source else _find_covering_sources(features, ids)
            backoff = 1 << min(lookup.search_count, _MAX_BACKOFF_EXPONENT)
            lookup.next_search_batch = self._batch_count + backoff
            lookup.search_count += 1


def _find_features(batch: Any) -> _Features:
    nodes = itertools.islice(_walk_batch(batch, ()), _MAX_VISITED_COUNT)
    return {path: array for path, array in nodes if array is not None}


def _walk_batch(value: Any, path: tuple[Any, ...]) -> Iterator[tuple[tuple, np.ndarray | None]]:
    """Yield the path of every node, with its values if it is an integer tensor."""
    if type(value) is Tensor:
        is_plain = value.is_cpu and value.layout == torch.strided and not value.is_nested
        yield path, value.numpy() if is_plain and value.dtype in _INTEGER_DTYPES else None
        return
    yield path, value if isinstance(value, np.ndarray) and value.dtype.kind in "iu" else None
    children: Iterable[tuple[Any, Any]]
    if isinstance(value, dict):
        children = value.items()
    elif isinstance(value, list | tuple):
        children = enumerate(value)
    elif type(value).__name__ == "KeyedJaggedTensor":
        features = copy.copy(value).to_dict()  # Its caches would change the batch's digest.
        children = ((key, jagged.values()) for key, jagged in features.items())
    else:
        slots = getattr(value, "__slots__", ())
        attributes = {name: getattr(value, name, None) for name in slots}
        children = {**attributes, **getattr(value, "__dict__", {})}.items()
    for key, child in itertools.islice(children, _MAX_CHILD_COUNT * (len(path) < _MAX_DEPTH)):
        if not isinstance(child, str | bytes | int | float):
            yield from _walk_batch(child, (*path, key))


def _find_elementwise_source(features: _Features, ids: Ids, row_count: int) -> _IdSource | None:
    """Find a feature, or one index of one of its axes, whose elements map to `ids` in order."""
    shifted_source = None
    for modulus in (None, *(count for count in (row_count, row_count - 1) if count > 1)):
        for path, feature in features.items():
            for axis, length in ((None, 1), *enumerate(feature.shape)):
                if not feature.size or feature.size != length * len(ids):
                    continue
                rows = feature if axis is None else np.moveaxis(feature, axis, 0)
                rows = rows.reshape(length, -1).astype(np.int64, copy=False)
                offsets = ids - (rows % modulus if modulus else rows)
                for index in np.flatnonzero((offsets == offsets[:, :1]).all(axis=1)).tolist():
                    source = _IdSource(path, axis, index, modulus, int(offsets[index, 0]))
                    if not source.offset:
                        return source
                    shifted_source = shifted_source or source
    return shifted_source


def _find_covering_sources(features: _Features, ids: Ids) -> list[_IdSource]:
    """Find a feature that `ids` are a slice or a mask of, or else the features that they join."""
    candidates = [
        (path, feature)
        for path, feature in sorted(features.items(), key=lambda item: item[1].size)
        if 0 < feature.size <= _MAX_SUPERSET_RATIO * len(ids)
    ]
    for path, feature in candidates:
        if np.isin(ids, feature).all():
            return [_IdSource(path)]
    return [_IdSource(path) for path, feature in candidates if np.isin(feature, ids).all()]
