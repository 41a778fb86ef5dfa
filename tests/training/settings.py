"""Job settings that the training tests share."""

EXACT_MODE = {
    "sync.staleness_bound": 0,
    "sync.loss_limit": 0,
    "transport.encoding": "fp32",
    "cluster.failure_timeout_s": 30,
}
ROLLBACKS = {"checkpoint.rewind": False}
"""For a test of what a lost process causes where no rewind is possible."""
