"""Job settings that the training tests share."""

EXACT_MODE = {
    "sync.staleness_bound": 0,
    "sync.loss_limit": 0,
    "transport.encoding": "fp32",
    "cluster.failure_timeout_s": 30,
}
