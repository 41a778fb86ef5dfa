"""Synthetic route-ranking data, labelled by a planted teacher.

A batch is a pure function of (seed, partition, step), so data never repeats and can be replayed.
Each site has its own preferences and, unless `shuffle_sites`, its own Zipf popularity order of the
segments. The teacher derives a segment's attributes from a hash of its id, and so stores no table.
"""

from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from ltps.config.schema import JobConfig
from ltps.workloads.options import RankerOptions

CANDIDATE_COUNT = 8
CELL_COUNT = 256
HOUR_COUNT = 24
FEATURE_COUNT = 16
ZIPF_EXPONENT = 1.05

_ATTRIBUTE_COUNT = 4
_TEACHER_HIDDEN_SIZE = 32
_LABEL_NOISE_STD = 0.5
_SITE_PREFERENCE_WEIGHT = 0.5
_RANK_MULTIPLIER = 2_654_435_761
"""A prime, so that multiplication modulo segment_count is a permutation."""
_RAW_ID_MULTIPLIER = 0x61C8864680B583EB
"""Odd, so that multiplication is a permutation of int64."""
_TEACHER_STREAM, _TRAINING_STREAM, _HELD_OUT_STREAM = range(3)


class Batch(NamedTuple):
    segment_ids: torch.Tensor
    """int64[list, candidate, route_length]"""
    cell_ids: torch.Tensor
    """int64[list, 2]: origin and destination."""
    hours: torch.Tensor
    """int64[list]"""
    features: torch.Tensor
    """float32[list, candidate, FEATURE_COUNT]"""
    relevance: torch.Tensor
    """float32[list, candidate]: the share of drivers who choose each candidate."""


def compute_segment_attributes(segment_ids: NDArray[np.int64], seed: int) -> NDArray[np.float32]:
    """Hash each id (SplitMix64) to _ATTRIBUTE_COUNT uniform values with variance 1."""
    state = (segment_ids + (seed % 2**30 << 32)).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    state ^= state >> np.uint64(31)
    return state[..., None].view(np.int16) * np.float32(3**0.5 / 2**15)


class RouteDataset:
    def __init__(self, config: JobConfig, options: RankerOptions) -> None:
        self.options = options
        self._seed = config.job.seed
        self._site_count = len(config.cluster.sites)
        self._partition_count = config.cluster.worker_count
        generator = np.random.default_rng([self._seed, _TEACHER_STREAM])

        def sample_weights(row_count: int, width: int) -> NDArray[np.float32]:
            weights = generator.standard_normal((row_count, width), np.float32)
            return weights / np.linalg.norm(weights, axis=1, keepdims=True)

        self._attribute_weights_by_hour = sample_weights(1, _ATTRIBUTE_COUNT) + sample_weights(
            HOUR_COUNT, _ATTRIBUTE_COUNT
        )
        self._hidden_weights = sample_weights(_TEACHER_HIDDEN_SIZE, FEATURE_COUNT).T
        self._output_weights = sample_weights(1, _TEACHER_HIDDEN_SIZE)[0]
        self._feature_weights_by_cell = sample_weights(CELL_COUNT, FEATURE_COUNT) / 4
        self._feature_weights_by_site = _SITE_PREFERENCE_WEIGHT * sample_weights(
            self._site_count, FEATURE_COUNT
        )

    def load_batch(self, partition_index: int, step: int) -> Batch:
        """Return a training batch. Contiguous blocks of partitions belong to one site."""
        generator = np.random.default_rng([self._seed, _TRAINING_STREAM, partition_index, step])
        site_index = partition_index * self._site_count // self._partition_count
        id_count = self.options.list_count * CANDIDATE_COUNT * self.options.route_length
        segment_ids = self.sample_segment_ids(generator, site_index, id_count)
        return self.build_batch(generator, site_index, segment_ids)

    def create_held_out_generator(self) -> np.random.Generator:
        """Return a generator that is independent of all training batches."""
        return np.random.default_rng([self._seed, _HELD_OUT_STREAM])

    def sample_segment_ids(
        self, generator: np.random.Generator, site_index: int, id_count: int, min_rank: int = 1
    ) -> NDArray[np.int64]:
        """Sample ids whose popularity rank at the site is at least `min_rank`."""
        segment_count = self.options.segment_count
        # Inverse transform sampling of the continuous approximation of the Zipf distribution.
        power = 1 - ZIPF_EXPONENT
        low, high = (segment_count + 0.5) ** power, (min_rank - 0.5) ** power
        ranks = np.rint(generator.uniform(low, high, id_count) ** (1 / power)).astype(np.int64)
        distribution_index = 0 if self.options.shuffle_sites else site_index
        site_offset = distribution_index * segment_count // self._site_count
        return (ranks + site_offset) * _RANK_MULTIPLIER % segment_count

    def get_table_ids(self, segment_ids: NDArray[np.int64]) -> NDArray[np.int64]:
        return segment_ids * _RAW_ID_MULTIPLIER if self.options.dynamic_table else segment_ids

    def build_batch(
        self, generator: np.random.Generator, site_index: int, segment_ids: NDArray[np.int64]
    ) -> Batch:
        """Group `segment_ids` into candidate lists, sample their other inputs and label them."""
        route_length = self.options.route_length
        segment_ids = segment_ids.reshape(-1, CANDIDATE_COUNT, route_length)
        list_count = len(segment_ids)
        cell_ids = generator.integers(CELL_COUNT, size=(list_count, 2))
        hours = generator.integers(HOUR_COUNT, size=list_count)
        features = generator.standard_normal(
            (list_count, CANDIDATE_COUNT, FEATURE_COUNT), np.float32
        )
        attributes = np.einsum("lcsa->lca", compute_segment_attributes(segment_ids, self._seed))
        attribute_weights = self._attribute_weights_by_hour[hours] / route_length**0.5
        feature_weights = self._feature_weights_by_cell[cell_ids].sum(1)
        feature_weights += self._feature_weights_by_site[site_index]
        utility = (
            np.einsum("lca,la->lc", attributes, attribute_weights)
            + np.einsum("lcf,lf->lc", features, feature_weights)
            + np.abs(features @ self._hidden_weights) @ self._output_weights
        )
        utility += _LABEL_NOISE_STD * generator.standard_normal(utility.shape, np.float32)
        return Batch(
            torch.from_numpy(self.get_table_ids(segment_ids)),
            torch.from_numpy(cell_ids),
            torch.from_numpy(hours),
            torch.from_numpy(features),
            torch.from_numpy(utility).softmax(1),
        )
