"""Which run a host belongs to. coordinator/run_admission.py compares these values."""

import mmap

import msgspec

_CAPACITY_BYTES = 16 << 20


class HostDescription(msgspec.Struct, frozen=True):
    """What a host's command line and directories show at the start of its launcher."""

    output_directory: str
    """As on the command line."""
    resolved_directory: str
    input_digests: dict[str, str]
    """An input that the host lacks has no entry, and equals any other."""
    coordinator_index: int | None = None
    has_restart: bool = False
    scheduler_restart_id: str | None = None
    history_ids: frozenset[str] = frozenset()
    """The runs of which its directories show a saved checkpoint."""
    stored_history_ids: frozenset[str] = frozenset()
    """Those of which its stores hold one."""
    unowned_history_ids: frozenset[str] = frozenset()
    """Those that nothing on the host links to its output directory."""
    has_legacy_stores: bool = False
    """Whether the stores of `unowned_history_ids` lack a run record."""
    logged_saved_step: int | None = None
    logged_restart_id: str | None = None
    """Of the `--restart` that began the run of `logged_saved_step`."""
    parent_id: str | None = None
    """See `RunRecord.parent_ids`."""
    worker_count: int = 0
    """The workers that the launcher starts by itself. On request, it starts as many more."""

    def has_same_directory_option(self, other: "HostDescription") -> bool:
        """Return whether either `--output-directory` is the other's path, or the end of it."""
        return self.output_directory == other.output_directory or any(
            f"/{first.resolved_directory}".endswith(f"/{path}")
            for first, second in ((self, other), (other, self))
            for path in (second.output_directory, second.resolved_directory)
        )

    def list_different_inputs(self, other: "HostDescription") -> list[str]:
        digests = self.input_digests
        return [
            key for key, digest in other.input_digests.items() if digests.get(key, digest) != digest
        ]


class RunIdentity(msgspec.Struct, frozen=True):
    """A leader announces it to every process, which presents it to each later leader."""

    launch_id: str
    """Lasts from a start of the whole job until its outcome, across changes of the leader."""
    coordinators: dict[int, HostDescription]
    history_id: str | None = None
    """None until the launch is accepted."""
    restart_id: str | None = None
    discarded_history_ids: frozenset[str] = frozenset()
    is_tentative: bool = False
    """Whether the launch may yet end without having discarded them."""
    repeated_step: int | None = None
    """Set if the launch has no step to train, and repeats what failed after this one."""


class HostRun:
    """Shares a launcher's RunIdentity with its forked processes, including future ones."""

    def __init__(self, description: HostDescription) -> None:
        self.description = description
        self._memory = mmap.mmap(-1, _CAPACITY_BYTES)
        """Only the launcher appends lines to it, so a reader needs no lock."""

    def publish_identity(self, identity: RunIdentity) -> None:
        if identity != self.read_identity():
            self._memory.write(msgspec.json.encode(identity) + b"\n")

    def read_identity(self) -> RunIdentity | None:
        *lines, _ = self._memory[: self._memory.find(b"\0", 0)].split(b"\n")
        return msgspec.json.decode(lines[-1], type=RunIdentity) if lines else None
