# Predicting lookups without `get_ids`

**Problem.** Each lookup waited for its own round trip, so 28 tables took 2.7 times the step time with `get_ids`.

| Option | Assessment |
|---|---|
| Return lazy tensors, and pull at their first use | Not built. TorchRec calls `.float()` on each result at once, and TorchScript or an extension would read unfilled memory |
| Trace the operations from the batch to the ids | Not built. It covers any hash, but a function mode around the user's loop interferes with `torch.compile` |
| **Compare a waiting lookup's ids with the batch's integer tensors** | Only a hint, so results cannot change. Other computations of ids fall back to one round trip each |

Median step time of `benchmarks/many_tables.py`, relative to `get_ids`, on 3 workers and 3 shards in 3 sites. The variants ran
at the same time on a machine with a load average of 70 to 90. Consecutive runs were useless there: the second row's ratio ranged
from 0.80 to 1.31 on 12 workers.

| Variant | Loopback | 2 ms delay, 3% loss |
|---|---|---|
| No prediction | 2.33 | 3.24 |
| One request for all tables when the batch is yielded | 1.06, 1.15, 1.20 | |
| **The same request, sent with the previous gradient and answered after that step's update** | 0.98, 1.03, 1.04, 1.13 | 0.98 |

The first version made one call to the network thread per table for the request and another for the lookup, and measured 1.53 in one
consecutive pair. Predicted rows are not prefetched a step ahead like those of `get_ids`: cold rows would be a step old, so
a prediction would change the result.
