"""Events of tables and warm starts."""

from ltps.logs.base import Event


class ModelNotice(Event, tag="model_notice"):
    """A fact about the model that the launcher prints, once per distinct message."""

    message: str
    is_warning: bool = False
    may_harm_model: bool = False
    """Whether the verdict names it as a problem."""
    is_recomputed: bool = False
    """Whether each launch repeats it while it applies. Otherwise that problem outlasts a launch."""


class DynamicTableChanged(Event, tag="dynamic_table_changed"):
    """One shard's part of a table. The last three counts cover the steps since its last event."""

    table: str
    shard: int
    step: int
    row_count: int
    candidate_count: int
    admitted_count: int
    expired_count: int
    evicted_count: int


class RowsMoved(Event, tag="rows_moved"):
    """An owner has sent rows to one server of another site, which serves them from `step` on."""

    generation: int
    shard: int
    step: int
    row_count: int
    """Zero for the copy that precedes the move."""
    byte_count: int
