"""Every environment that pyproject.toml and the documentation allow must work."""

import pytest

from ltps.torch.overlap.splitter import MAX_TORCH_VERSION
from tests.known_issues.support import create_case, mark_known_issue
from tests.support.requirements import is_version_allowed


@pytest.mark.parametrize(
    ("name", "version"),
    [
        create_case("torch_start", "its CPU build lacks _storage_Use_Count", "torch", "2.7.1"),
        create_case("torch_serving", "torch.fx cannot trace a dynamic table", "torch", "2.8.0"),
    ],
)
def test_requirements_exclude_a_version_that_is_known_to_fail(name, version):
    """The tests run on one version of each package, so only the declared range is checked."""
    assert not is_version_allowed(name, version)


@mark_known_issue("the backward split is off after PyTorch 2.13, so its tests fail there")
def test_backward_split_covers_the_newest_allowed_pytorch():
    assert MAX_TORCH_VERSION >= (2, 14) or not is_version_allowed("torch", "2.14.1")
