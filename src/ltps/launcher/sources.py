"""A snapshot of a script and of the modules that it imports from its own directory.

Hosts compare their snapshots' digests, and workers run the snapshot. A worker that restarts after
the files were edited therefore runs the same code as the others.
"""

import ast
import contextlib
import hashlib
import importlib.util
import linecache
import sys
from collections.abc import Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType


def _list_imported_names(source: bytes, package: str) -> Iterator[str]:
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            with contextlib.suppress(ImportError):
                name = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                yield from (f"{name}.{alias.name}" for alias in node.names)


class SourceSnapshot:
    def __init__(self, script: Path) -> None:
        """The snapshot is empty on a host that lacks `script`."""
        self.script = script
        self.directory = script.resolve().parent
        self._sources: dict[Path, bytes] = {}
        self._add_file(script, package="")

    def _add_file(self, path: Path, package: str) -> None:
        if path in self._sources:
            return
        with contextlib.suppress(OSError, SyntaxError, ValueError):  # The worker reports these.
            self._sources[path] = path.read_bytes()
            for name in _list_imported_names(self._sources[path], package):
                while name:
                    base, parent = self.directory / name.replace(".", "/"), name.rpartition(".")[0]
                    self._add_file(base / "__init__.py", name)
                    self._add_file(base.with_suffix(".py"), parent)
                    name = parent

    def compute_digests(self) -> dict[str, str]:
        """Return a digest by file description. Line endings and the directory do not matter."""
        digests = {}
        for path, source in self._sources.items():
            name = "job.script"
            if path != self.script:
                name += f"'s module {path.relative_to(self.directory)}"
            digests[name] = hashlib.sha256(b"\n".join(source.splitlines())).hexdigest()[:16]
        return digests

    def compile_file(self, path: Path) -> CodeType:
        source = self._sources[path] if path in self._sources else path.read_bytes()
        code = compile(source, str(path), "exec", dont_inherit=True)
        # Tracebacks and the Trainer must read these lines, even if the file has been edited.
        lines = [f"{line}\n" for line in importlib.util.decode_source(source).split("\n")]
        linecache.cache[str(path)] = len(source), None, lines, str(path)
        return code

    def install_importer(self) -> None:
        if self not in sys.meta_path:
            sys.path.insert(0, str(self.directory))
            sys.meta_path.insert(sys.meta_path.index(PathFinder), self)

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: object = None
    ) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path)
        if spec and spec.origin and Path(spec.origin) in self._sources:
            spec.loader = _SnapshotLoader(name, spec.origin, self)
        return spec


class _SnapshotLoader(SourceFileLoader):
    def __init__(self, name: str, path: str, snapshot: SourceSnapshot) -> None:
        super().__init__(name, path)
        self._snapshot = snapshot

    def get_code(self, fullname: str) -> CodeType:
        return self._snapshot.compile_file(Path(self.path))
