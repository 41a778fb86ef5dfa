"""The syntax of `metadata.etcd_endpoints`, whose passwords must reach no file and no message."""

import re
from typing import NamedTuple
from urllib.parse import unquote

_ENDPOINT_PATTERN = re.compile(
    r"(?:(?P<scheme>https?)://)?(?:(?P<user>[^:/]*)(?::(?!//)(?P<password>.*))?@)?"
    r"(?P<host>[\w.-]+|\[[\da-fA-F:]+\])(?::(?P<port>\d{1,5}))?/?"
)


class EtcdEndpoint(NamedTuple):
    url: str
    """Without credentials."""
    user: str
    password: str


def redact_password(text: str) -> str:
    return re.sub(r":(?!//).*@", ":***@", text)


def parse_endpoint(text: str) -> EtcdEndpoint:
    if not (match := _ENDPOINT_PATTERN.fullmatch(text)):
        raise ValueError(
            f"expected [http[s]://][USER[:PASSWORD]@]HOST[:PORT], got {redact_password(text)!r}"
        )
    scheme = match["scheme"] or ("https" if match["user"] else "http")
    url = f"{scheme}://{match['host']}:{match['port'] or 2379}"
    return EtcdEndpoint(url, unquote(match["user"] or ""), unquote(match["password"] or ""))
