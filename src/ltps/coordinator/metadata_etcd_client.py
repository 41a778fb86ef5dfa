"""Requests to one etcd member's JSON gateway, with TLS and authentication."""

import os
from pathlib import Path
from typing import Any, NamedTuple

import requests

from ltps.config.etcd_urls import parse_endpoint
from ltps.coordinator.metadata import MetadataAccessError, MetadataError

_CREDENTIAL_HINT = "put USER:PASSWORD@ into metadata.etcd_endpoints"
_ACCESS_HINTS = {
    "user name is empty": f"authentication is required: {_CREDENTIAL_HINT}",
    "authentication failed": "check the credentials in metadata.etcd_endpoints",
    "permission denied": "the user needs read and write access to metadata.etcd_prefix",
    "certificate verify failed": "check metadata.etcd_ca_file and the host name",
    "bad certificate": "check metadata.etcd_certificate_file",
    "certificate required": "set metadata.etcd_certificate_file",
    "CommonName of client": "with authentication, use a client certificate without a common name",
}
_HANDSHAKE_ERRORS = ("in violation of protocol", "wrong version number", "Connection reset")
_EXPIRED_TOKEN_ERRORS = ("invalid auth token", "revision of auth store is old")


class EtcdFiles(NamedTuple):
    ca: Path | None = None
    certificate: Path | None = None
    key: Path | None = None
    password: Path | None = None


class EtcdClient:
    def __init__(self, endpoint: str, files: EtcdFiles, timeout_s: float) -> None:
        self._endpoint = parse_endpoint(endpoint)
        self._files = files
        self._timeout_s = timeout_s
        self._session = requests.Session()
        # A member without a quorum then rejects requests at once instead of timing out.
        self._session.headers["Grpc-Metadata-hasleader"] = "true"
        if files.certificate:
            self._session.cert = str(files.certificate), str(files.key or files.certificate)
        # `http_proxy` would receive the password, and an entry of ~/.netrc would replace the token.
        self._session.trust_env = False
        ca_path = files.ca or os.getenv("REQUESTS_CA_BUNDLE") or os.getenv("CURL_CA_BUNDLE")
        self._session.verify = str(ca_path) if ca_path else True
        self._needs_token = bool(self._endpoint.user)

    def post_request(self, path: str, request: dict[str, Any]) -> dict[str, Any]:
        if not self._needs_token:
            try:
                return self._send_request(path, request)
            except MetadataError as error:
                texts = (*_EXPIRED_TOKEN_ERRORS, "user name is empty")
                if not (self._endpoint.user and any(text in str(error) for text in texts)):
                    raise
        self._request_token()
        return self._send_request(path, request)

    def close(self) -> None:
        self._session.close()

    def _request_token(self) -> None:
        self._needs_token = True
        self._session.headers.pop("Authorization", None)
        try:
            path = self._files.password
            password = path.read_text().rstrip("\r\n") if path else self._endpoint.password
            request = {"name": self._endpoint.user, "password": password}
            response = self._send_request("/auth/authenticate", request)
            self._session.headers["Authorization"] = response["token"]
        except (OSError, UnicodeError) as error:
            raise MetadataAccessError(f"cannot read metadata.etcd_password_file: {error}") from None
        except MetadataError as error:
            if "authentication is not enabled" not in str(error):
                raise
        self._needs_token = False

    def _send_request(self, path: str, request: dict[str, Any]) -> dict[str, Any]:
        try:
            response = self._session.post(
                f"{self._endpoint.url}/v3{path}",
                json=request,
                timeout=self._timeout_s,
                allow_redirects=False,  # The body may contain the password.
            )
            body = response.json()
        except requests.JSONDecodeError:
            text = f"HTTP {response.status_code} {response.text[:200].strip()!r}"
            raise self._create_error(text) from None
        except OSError as error:
            cause: BaseException = error
            while cause.__context__:
                cause = cause.__context__
            raise self._create_error(str(cause)) from None
        # Streaming calls report errors in the body, with status 200.
        if response.ok and "error" not in body:
            return body
        detail = body["error"] if isinstance(body.get("error"), dict) else body
        raise self._create_error(str(detail.get("message", body)))

    def _create_error(self, cause: str) -> MetadataError:
        message = f"etcd at {self._endpoint.url}: {cause}"
        for text, hint in _ACCESS_HINTS.items():
            if text in cause:
                return MetadataAccessError(f"{message} ({hint})")
        if "timed out" in cause:
            message += " (if etcd is only slow, raise cluster.failure_timeout_s)"
        if "database space exceeded" in cause:
            message += " (etcd is full: run etcdctl compaction, defrag and alarm disarm)"
        is_tls = self._endpoint.url.startswith("https:")
        if is_tls and any(text in cause for text in _HANDSHAKE_ERRORS):
            message += " (if this endpoint has no TLS, write http:// to connect unencrypted)"
        return MetadataError(message)
