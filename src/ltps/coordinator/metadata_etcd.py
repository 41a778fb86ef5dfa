"""The etcd metadata store, for a job with standby coordinators."""

import base64
import hashlib
import math
import zlib
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

from ltps.coordinator.metadata import MetadataAccessError, MetadataError, VersionedValue
from ltps.coordinator.metadata_etcd_client import EtcdClient, EtcdFiles

COMPACTION_WRITE_COUNT = 64
"""etcd keeps every version until it is compacted. Between 1 and 2 times this many remain."""
MAX_VALUE_BYTES = 256 << 10
"""etcd refuses requests above 1.5 MiB by default, and each has to end within `timeout_s`."""
_REFERENCE_PREFIX = b"ltps-chunks:"
_NO_FILES = EtcdFiles()


class EtcdMetadataStore:
    """The lease holder owns `{prefix}/leader`; the value is `{prefix}/state`.

    A value above MAX_VALUE_BYTES is compressed into `{prefix}/chunks/DIGEST/INDEX`, and `state`
    then names the digest and the chunk count.
    A request that fails is repeated on each other endpoint, so every request is idempotent.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        prefix: str,
        timeout_s: float = 1.0,
        files: EtcdFiles = _NO_FILES,
        report_warning: Callable[[str], None] = lambda _: None,
    ) -> None:
        if not endpoints:
            raise ValueError("metadata.etcd_endpoints is empty")
        self._clients = deque(EtcdClient(endpoint, files, timeout_s) for endpoint in endpoints)
        self._leader_key = _encode(f"{prefix}/leader".encode())
        self._value_key = _encode(f"{prefix}/state".encode())
        self._chunk_prefix = f"{prefix}/chunks".encode()
        self._lease_id: str | None = None
        self._compaction_key = _encode(f"{prefix}/compaction".encode())
        """Its revision is the one up to which the next compaction goes, by whichever leader."""
        self._report_warning = report_warning

    def check_access(self) -> None:
        """Raise MetadataAccessError unless this user may read and write. It changes nothing."""
        is_impossible = {"key": self._value_key, "target": "VERSION", "version": -1}
        put = {"request_put": {"key": self._value_key}}
        self._post("/kv/txn", {"compare": [is_impossible], "success": [put]})

    def acquire_lease(self, holder: bytes, duration_s: float) -> bool:
        leader = self._get_entry(self._leader_key)
        if leader and leader.get("lease") != self._lease_id:
            return False
        if not self._refresh_lease():
            self._lease_id = self._post("/lease/grant", {"TTL": math.ceil(duration_s)})["ID"]
        put = {"key": self._leader_key, "value": _encode(holder), "lease": self._lease_id}
        is_free = {"key": self._leader_key, "target": "CREATE", "create_revision": 0}
        self._post("/kv/txn", {"compare": [is_free], "success": [{"request_put": put}]})
        return self._is_leader()

    def renew_lease(self) -> bool:
        return self._refresh_lease() and self._is_leader()

    def release_lease(self) -> None:
        if self._lease_id is not None:
            delete = {"request_delete_range": {"key": self._leader_key}}
            self._post("/kv/txn", {"compare": [self._compare_lease()], "success": [delete]})
            self._lease_id = None

    def get_value(self) -> VersionedValue:
        response = self._post("/kv/range", {"key": self._value_key})
        entry = response.get("kvs", [{}])[0]
        value = base64.b64decode(entry.get("value", ""))
        if value.startswith(_REFERENCE_PREFIX):
            value = self._read_chunks(value, response["header"]["revision"])
        return VersionedValue(int(entry.get("version", 0)), value)

    def compare_and_swap(self, expected_version: int, value: bytes) -> bool:
        if self._lease_id is None:
            return False
        is_expected = {"key": self._value_key, "target": "VERSION", "version": expected_version}
        conditions, stored, digest = [self._compare_lease(), is_expected], value, b"-"
        if len(value) > MAX_VALUE_BYTES or value.startswith(_REFERENCE_PREFIX):
            digest = hashlib.sha256(data := zlib.compress(value)).hexdigest().encode()
            chunk_count = self._write_chunks(digest, data, conditions)
            stored = b"%b%b:%d" % (_REFERENCE_PREFIX, digest, chunk_count)
        puts: list[dict[str, Any]] = [{"key": self._value_key, "value": _encode(stored)}]
        if (expected_version + 1) % COMPACTION_WRITE_COUNT == 0:
            puts.append({"key": self._compaction_key, "prev_kv": True})
        prefix = self._chunk_prefix  # "0" is the character after "/".
        other_chunks = (
            (b"%b/" % prefix, b"%b/%b/" % (prefix, digest)),
            (b"%b/%b0" % (prefix, digest), b"%b0" % prefix),
        )
        deletions = [
            {"request_delete_range": {"key": _encode(start), "range_end": _encode(end)}}
            for start, end in other_chunks
        ]
        operations = [*deletions, *({"request_put": put} for put in puts)]
        transaction = {"compare": conditions, "success": operations}
        first_client = self._clients[0]
        if (response := self._post("/kv/txn", transaction)).get("succeeded"):
            if previous := response["responses"][-1]["response_put"].get("prev_kv"):
                self._compact_history(previous["mod_revision"])
            return True
        # After a failover, the attempt whose response was lost may have written the value.
        was_repeated = self._clients[0] is not first_client
        return (
            was_repeated and self.get_value() == (expected_version + 1, value) and self._is_leader()
        )

    def close(self) -> None:
        for client in self._clients:
            client.close()

    def _get_chunk_key(self, digest: bytes, index: int) -> str:
        return _encode(b"%b/%b/%d" % (self._chunk_prefix, digest, index))

    def _write_chunks(self, digest: bytes, data: bytes, conditions: list[dict[str, Any]]) -> int:
        """Return the chunk count. If `conditions` fail here, they also do for the reference."""
        offsets = range(0, len(data), MAX_VALUE_BYTES)
        for index, offset in enumerate(offsets):
            chunk = data[offset : offset + MAX_VALUE_BYTES]
            put = {"key": self._get_chunk_key(digest, index), "value": _encode(chunk)}
            self._post("/kv/txn", {"compare": conditions, "success": [{"request_put": put}]})
            self._refresh_lease()
        return len(offsets)

    def _read_chunks(self, reference: bytes, revision: str) -> bytes:
        """Return an empty value if a chunk has been deleted."""
        digest, _, count = reference.removeprefix(_REFERENCE_PREFIX).partition(b":")
        data = b""
        for index in range(int(count)):
            request = {"key": self._get_chunk_key(digest, index), "revision": revision}
            entry = self._post("/kv/range", request).get("kvs", [{}])[0]
            data += base64.b64decode(entry.get("value", ""))
        return zlib.decompress(data) if hashlib.sha256(data).hexdigest().encode() == digest else b""

    def _compact_history(self, revision: str) -> None:
        """Compaction applies to all keys, so it spares the recent history that watchers need."""
        try:
            self._clients[0].post_request("/kv/compaction", {"revision": revision})
        except MetadataAccessError:
            self._report_warning(
                "etcd denies compaction to this user, so its database grows with every checkpoint "
                "unless etcd runs with --auto-compaction-retention"
            )
        except MetadataError as error:
            if "has been compacted" not in str(error):  # By another client, or by etcd itself.
                self._report_warning(f"cannot compact etcd's history: {error}")

    def _compare_lease(self) -> dict[str, Any]:
        return {"key": self._leader_key, "target": "LEASE", "lease": self._lease_id}

    def _is_leader(self) -> bool:
        return self._get_entry(self._leader_key).get("lease") == self._lease_id

    def _refresh_lease(self) -> bool:
        if self._lease_id is None:
            return False
        response = self._post("/lease/keepalive", {"ID": self._lease_id})
        return int(response["result"].get("TTL", 0)) > 0

    def _get_entry(self, key: str) -> dict[str, Any]:
        return self._post("/kv/range", {"key": key}).get("kvs", [{}])[0]

    def _post(self, path: str, request: dict[str, Any]) -> dict[str, Any]:
        errors = []
        for _ in range(len(self._clients)):
            try:
                return self._clients[0].post_request(path, request)
            except MetadataError as error:
                errors.append(error)
            self._clients.rotate(-1)
        is_rejected = any(isinstance(error, MetadataAccessError) for error in errors)
        error_type = MetadataAccessError if is_rejected else MetadataError
        raise error_type("; ".join(sorted(set(map(str, errors)))))


def _encode(data: bytes) -> str:
    return base64.b64encode(data).decode()
