"""A resume with other labels for trained samples must be refused."""

import itertools

import pytest
import torch
from torch.utils.data import DataLoader

from ltps.config.loading import ConfigError
from tests.training.test_verified_restores import loop_over, run_job


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="they look like a curriculum, and get a warning",
)
def test_map_style_dataset_with_other_labels_is_refused():
    labels = itertools.chain([1.0], itertools.repeat(-1.0))

    def build_loaders():
        return [DataLoader(list(zip(range(10), torch.full((10,), next(labels)), strict=True)))]

    with pytest.raises(ConfigError):
        run_job(loop_over(build_loaders), {5: "step_count"}, has_warning=True)
