"""The keys of earlier releases whose mechanism no longer exists, and the upgrade step of each."""

from typing import Any

_CURRENT_READS = "delete it; every step now reads current parameters"
_ENCODINGS = 'delete it; for rounded values, set transport.encoding = "compact"'
_RESIDUALS = "delete it; a lost chunk joins the next step, or is sent again if it cannot"

UPGRADE_STEPS = {
    "sync.pipeline_depth": _CURRENT_READS,
    "sync.extrapolation": _CURRENT_READS,
    "sync.stale_hot_rows": _CURRENT_READS,
    "sync.current_row_threshold": _CURRENT_READS,
    "sync.min_hot_row_count": _CURRENT_READS,
    "sync.defer_rows": "delete it; with sync.prefetch_depth = 1, no row's gradient is deferred",
    "sync.compensation": _RESIDUALS,
    "sync.retransmission": _RESIDUALS,
    "transport.inter_site_encoding": _ENCODINGS,
    "transport.inter_site_row_encoding": _ENCODINGS,
    "transport.congestion_control": "delete it; pacing and receiver credit are always on",
}


def drop_removed_keys(config: Any) -> Any:
    """Return the config of a launch record, which an earlier release may have written."""
    if not isinstance(config, dict):
        return config
    return {
        section: {key: table[key] for key in table if f"{section}.{key}" not in UPGRADE_STEPS}
        if isinstance(table, dict)
        else table
        for section, table in config.items()
    }
