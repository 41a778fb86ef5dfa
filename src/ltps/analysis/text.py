"""Formatting of logged text for messages."""

from collections.abc import Iterable


def escape_control_characters(text: str, allowed: str = "") -> str:
    """Replace what a terminal would interpret, except `allowed`, with Python escapes."""
    if text.isprintable():
        return text
    return "".join(c if c.isprintable() or c in allowed else ascii(c)[1:-1] for c in text)


def format_names(names: Iterable[str], max_count: int = 4) -> str:
    unique_names = sorted(set(names), key=lambda name: (len(name), name))
    suffix = f" and {len(unique_names) - max_count} more" if len(unique_names) > max_count else ""
    return ", ".join(unique_names[:max_count]) + suffix
