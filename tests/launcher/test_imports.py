"""Imports point down the list of packages in docs/architecture.md."""

import re
from pathlib import Path

import ltps

LAYERS = [
    ("cli", "launcher", "simulation", "workloads", "torch", "analysis"),
    ("coordinator", "server", "worker", "evaluation"),
    *(
        (name,)
        for name in (
            "control",
            "checkpoint",
            "exchange",
            "link",
            "tensors",
            "logs",
            "config",
        )
    ),
]


def test_no_package_imports_a_higher_one():
    levels = {name: level for level, names in enumerate(LAYERS) for name in names}
    root, violations = Path(ltps.__file__).parent, []
    for path in root.rglob("*.py"):
        level = levels.get(path.relative_to(root).parts[0].removesuffix(".py"), 0)
        names = re.findall(r"^\s*(?:from|import) ltps\.(\w+)", path.read_text(), re.MULTILINE)
        violations += [(path.name, name) for name in names if levels.get(name, level) < level]
    assert violations == []
