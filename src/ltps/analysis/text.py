"""Formatting of logged text for messages."""

import re
from collections.abc import Iterable
from datetime import datetime, timedelta


def escape_control_characters(text: str, allowed: str = "") -> str:
    """Replace what a terminal would interpret, except `allowed`, with Python escapes."""
    if text.isprintable():
        return text
    return "".join(c if c.isprintable() or c in allowed else ascii(c)[1:-1] for c in text)


def format_names(names: Iterable[str], max_count: int = 4) -> str:
    unique_names = sorted(set(names), key=lambda name: (len(name), name))
    suffix = f" and {len(unique_names) - max_count} more" if len(unique_names) > max_count else ""
    return ", ".join(unique_names[:max_count]) + suffix


def format_clock_time(unix_time: float) -> str:
    return f"{datetime.fromtimestamp(unix_time).astimezone():%H:%M:%S %Z}"


def format_duration(duration_s: float) -> str:
    return str(timedelta(seconds=round(duration_s)))


def format_seconds(duration_s: float) -> str:
    return f"{duration_s:.1f} s" if duration_s < 60 else format_duration(duration_s)


def sort_names(names: Iterable[str]) -> list[str]:
    """Sort "auc/shard:2" before "auc/shard:10"."""
    return sorted(names, key=lambda name: re.sub("[0-9]+", lambda n: n[0].zfill(20), name))
