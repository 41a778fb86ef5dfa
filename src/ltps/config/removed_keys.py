"""The keys of earlier releases whose mechanism no longer exists, and the upgrade step of each."""

_CURRENT_READS = "delete it; every step now reads current parameters"
_ENCODINGS = 'delete it; for rounded values, set transport.encoding = "compact"'
_RESIDUALS = "delete it; a lost chunk joins the next step, or is sent again if it cannot"

UPGRADE_STEPS = {
    "sync.pipeline_depth": _CURRENT_READS,
    "sync.extrapolation": _CURRENT_READS,
    "sync.stale_hot_rows": _CURRENT_READS,
    "sync.min_hot_row_count": _CURRENT_READS,
    "sync.defer_rows": "delete it; with sync.prefetch_depth = 1, no row's gradient is deferred",
    "sync.compensation": _RESIDUALS,
    "sync.retransmission": _RESIDUALS,
    "transport.inter_site_encoding": _ENCODINGS,
    "transport.inter_site_row_encoding": _ENCODINGS,
    "transport.congestion_control": "delete it; pacing and receiver credit are always on",
}
