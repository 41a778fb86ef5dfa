"""Events of validation passes."""

from ltps.logs.base import Event


class ScriptPaused(Event, tag="script_paused"):
    """Until now, a worker's script was between two loops, validated, or averaged metrics."""

    duration_ms: float
