"""The etcd metadata store, for a job with standby coordinators."""

import base64
import math
from collections import deque
from collections.abc import Sequence
from typing import Any
from urllib.parse import urlsplit

import requests
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception

from ltps.coordinator.metadata import MetadataError, VersionedValue

_DEFAULT_PORT = 2379


class EtcdMetadataStore:
    """The lease holder owns `{prefix}/leader`; the value is `{prefix}/state`.

    A request that fails is repeated on each other endpoint, so every request is idempotent.
    """

    def __init__(self, endpoints: Sequence[str], prefix: str, timeout_s: float = 1.0) -> None:
        if not endpoints:
            raise ValueError("metadata.etcd_endpoints is empty")
        self._clients = deque(_create_client(endpoint, timeout_s) for endpoint in endpoints)
        self._leader_key = _encode(f"{prefix}/leader".encode())
        self._value_key = _encode(f"{prefix}/state".encode())
        self._lease_id: str | None = None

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
        entry = self._get_entry(self._value_key)
        return VersionedValue(
            int(entry.get("version", 0)), base64.b64decode(entry.get("value", ""))
        )

    def compare_and_swap(self, expected_version: int, value: bytes) -> bool:
        if self._lease_id is None:
            return False
        is_expected = {"key": self._value_key, "target": "VERSION", "version": expected_version}
        transaction = {
            "compare": [self._compare_lease(), is_expected],
            "success": [{"request_put": {"key": self._value_key, "value": _encode(value)}}],
        }
        first_client = self._clients[0]
        if self._post("/kv/txn", transaction).get("succeeded"):
            return True
        # After a failover, the attempt whose response was lost may have written the value.
        was_repeated = self._clients[0] is not first_client
        return (
            was_repeated and self.get_value() == (expected_version + 1, value) and self._is_leader()
        )

    def close(self) -> None:
        for client in self._clients:
            client.session.close()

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
        failures = []
        for _ in range(len(self._clients)):
            client = self._clients[0]
            try:
                response = client.post(client.get_url(path), json=request)
            except Etcd3Exception as error:
                response = {"error": error.detail_text}
            except requests.RequestException as error:
                response = {"error": error}
            # Streaming calls report errors in the body, with status 200.
            if "error" not in response:
                return response
            failures.append(f"{client.base_url}: {response['error']}")
            self._clients.rotate(-1)
        raise MetadataError(f"etcd request {path} failed: {'; '.join(failures)}")


def _create_client(endpoint: str, timeout_s: float) -> Etcd3Client:
    url = urlsplit(endpoint if "://" in endpoint else f"http://{endpoint}")
    if url.scheme not in ("http", "https") or not url.hostname:
        raise ValueError(f"etcd endpoint {endpoint!r} must be HOST:PORT or an http(s) URL")
    client = Etcd3Client(
        url.hostname, url.port or _DEFAULT_PORT, url.scheme, timeout=timeout_s, api_path="/v3/"
    )
    # A member without a quorum then rejects requests at once instead of timing out.
    client.session.headers["Grpc-Metadata-hasleader"] = "true"
    return client


def _encode(data: bytes) -> str:
    return base64.b64encode(data).decode()
