"""The version ranges that pyproject.toml declares."""

import tomllib
from pathlib import Path

from packaging.requirements import Requirement


def is_version_allowed(name, version):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    lines = project["dependencies"] + project["optional-dependencies"]["torch"]
    [requirement] = [item for item in map(Requirement, lines) if item.name == name]
    return version in requirement.specifier
