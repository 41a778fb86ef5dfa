"""The URLs of object storage. They appear in logs and records, so they may hold no credentials."""

import re
from pathlib import Path
from typing import Annotated
from urllib.parse import unquote

from pydantic import Field

URL_PATTERN = r"^[a-zA-Z][\w+.:-]*://"
Location = Annotated[
    Annotated[str, Field(pattern=URL_PATTERN)] | Path, Field(union_mode="left_to_right")
]
"""A URL for fsspec, or a local path."""


def parse_location(text: str) -> str | Path:
    """Raises ValueError, whose message omits `text`."""
    if not (match := re.match(URL_PATTERN, text)):
        return Path(text)
    rest = text[match.end() :]
    if match[0] == "file://":
        return Path(unquote(rest))
    if "::" in match[0] or re.search("::.*://", rest):
        raise ValueError("expected one URL, got a chain of them")
    if re.match(r"[^/]*:.*@", rest) or "?" in rest:
        raise ValueError(
            f"the {match[0]} URL has a password or a query, which logs would show; pass "
            "credentials and options in environment variables, such as AWS_SECRET_ACCESS_KEY"
        )
    return text
