"""The coordinator's metadata store: one leader lease and one value that the lease guards."""

from typing import NamedTuple, Protocol


class MetadataError(Exception):
    """The store is unavailable. The operation may or may not have taken effect."""


class MetadataAccessError(MetadataError):
    """The store rejects the credentials, or the client rejects the store's certificate."""


class VersionedValue(NamedTuple):
    version: int
    """The number of successful writes; 0 if the value has never been written."""
    value: bytes


class MetadataStore(Protocol):
    """One instance per coordinator process. Methods block and may raise MetadataError."""

    def acquire_lease(self, holder: bytes, duration_s: float) -> bool:
        """Take the lease if it is free. Returns whether this instance now holds it."""

    def renew_lease(self) -> bool:
        """Extend the lease by its duration. Returns False if it has expired or is not held."""

    def release_lease(self) -> None:
        """Free the lease if this instance holds it."""

    def get_value(self) -> VersionedValue: ...

    def compare_and_swap(self, expected_version: int, value: bytes) -> bool:
        """Write version `expected_version + 1`, if the version matches and the lease is held."""

    def close(self) -> None: ...
