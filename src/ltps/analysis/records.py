"""Typed log records."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from ltps.config.loading import ConfigError
from ltps.logs import (
    control_events,
    exchange_events,
    link_events,
    script_events,
    table_events,
    training_events,
)
from ltps.logs.base import Event
from ltps.logs.event_log import list_logs

_EVENT_TYPES: dict[object, type[Event]] = {
    value.__struct_config__.tag: value
    for module in (
        control_events,
        exchange_events,
        training_events,
        link_events,
        table_events,
        script_events,
    )
    for value in vars(module).values()
    if isinstance(value, type) and issubclass(value, Event)
}


class Header(msgspec.Struct):
    """The fields that the log writer adds to every event."""

    event: str
    node: str
    site: str
    incarnation: str
    sequence: int
    time: float
    monotonic: float

    @property
    def is_end_of_log(self) -> bool:
        return self.event == "log_closed"


_HEADER_DECODER = msgspec.json.Decoder(Header)
_EVENT_DECODERS = {tag: msgspec.json.Decoder(value) for tag, value in _EVENT_TYPES.items()}


def parse_record(record: Mapping[str, Any]) -> tuple[Header, Event | None]:
    """Return the header and the event, which is None if its type is unknown.

    Raises msgspec.ValidationError if a field is missing or has the wrong type.
    """
    header = msgspec.convert(record, Header)
    event_type = _EVENT_TYPES.get(header.event)
    return header, msgspec.convert(record, event_type) if event_type else None


def parse_line(line: bytes) -> tuple[Header, Event | None]:
    """Like `parse_record`, but faster. Raises msgspec.DecodeError or UnicodeDecodeError."""
    header = _HEADER_DECODER.decode(line)
    decoder = _EVENT_DECODERS.get(header.event)
    return header, decoder.decode(line) if decoder else None


def require_logs(output_directory: Path) -> None:
    if not output_directory.is_dir():
        raise ConfigError(f"{output_directory} is not a directory")
    if not list_logs(output_directory):
        raise ConfigError(
            f"{output_directory} contains no event logs; use the coordinator's output directory"
        )


def parse_node_index(node: str) -> int:
    """Return N of "ROLE:N", or 0 for a process that has no index yet."""
    suffix = node.partition(":")[2]
    return int(suffix) if suffix.isdecimal() else 0


def get_script_ms(event: exchange_events.WorkerStep) -> float | None:
    """Return the script's time in a step; if it was not logged, all time but the waits."""
    if event.script_ms is not None or event.interval_ms is None:
        return event.script_ms
    return event.interval_ms - event.wait_ms
