"""How many probes to send over a silent path.

Correlated loss drops runs of consecutive datagrams, however far apart they are sent, so a quiet
path can stay silent for a whole failure timeout. Only more datagrams tell that from a failure.
"""

MAX_COPY_COUNT = 64
"""A run of mean length 20 outlasts the 600 probes of one timeout with probability 4e-14."""
ROUTE_CHECK_TICK_COUNT = 2
"""After so many ticks without an answer, the link layer looks for another route."""


def get_probe_count(silent_tick_count: float, budget: int, path_count: int) -> int:
    """Return one tick's probes for one of `path_count` silent paths that share `budget`."""
    count = int(2 ** min(silent_tick_count, MAX_COPY_COUNT.bit_length()))
    return max(1, min(count, MAX_COPY_COUNT, budget // path_count))
