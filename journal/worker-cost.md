# The cost of a worker with many tables or a large dense model

The targets, without loss: 200 tables at 3 times the worker CPU time of one; DLRM no slower than TorchRec on gloo; dense models no slower than
gloo with 1.5 times its memory; and no loop slower than on db24485. **The first two are missed, and so is the step time at 10 million parameters.**

Every job had 4 cores of a machine with a load average of about 50, so its step time mostly follows its CPU time. Nothing was timed on idle cores.
Cells list alternating runs. CPU times are per step, of all processes. The code is 249a712e.

    python -m benchmarks.lossless --models dlrm --loops minimize separate clipped on-demand gloo --worker-count 3 --step-count 40 --pythons NEW OLD
    python -m benchmarks.lossless --models dense-10m --loops minimize separate clipped gloo --step-count 12 --pythons NEW OLD
    python -m benchmarks.lossless --models dense-100m --step-count 6

| Model | Loop | Median step, ms | On db24485 | CPU, ms | On db24485 | PSS, GiB | On db24485 |
|---|---|---|---|---|---|---|---|
| DLRM, 3 workers | `minimize_loss` | 111, 101, 97 | 123, 124, 115 | 381, 362, 338 | 426, 436, 398 | 2.7-2.8 | 4.5-4.6 |
| | Separate calls | 99, 96, 97 | 115, 115, 109 | 347, 330, 340 | 387, 372, 360 | 2.7-2.8 | 4.5-4.6 |
| | Clipping | 99, 88, 95 | 106, 110, 121 | 330, 297, 316 | 337, 351, 382 | 2.8-2.9 | 4.5-4.6 |
| | Without `get_ids` | 98, 92, 87 | 110, 109, 105 | 336, 315, 288 | 354, 354, 342 | 2.7-2.8 | 4.7 |
| | TorchRec | 65, 62, 63 | | 174, 164, 168 | | 1.7 | |
| 10 million, 6 workers | `minimize_loss` | 316, 298, 302 | 503, 520, 501 | 1,233, 1,103, 1,197 | 1,714, 1,687, 1,673 | 2.5 | 4.3-4.4 |
| | Separate calls | 259, 298, 305 | 523, 510, 511 | 993, 1,108, 1,147 | 1,762, 1,743, 1,686 | 2.5-2.6 | 4.3-4.4 |
| | Clipping | 284, 296, 295 | 510, 499, 570 | 1,068, 1,118, 1,082 | 1,747, 1,692, 1,932 | 2.6-3.0 | 4.4 |
| | gloo | 266, 253, 217 | | 833, 874, 812 | | 2.6-2.7 | |
| 100 million, 6 workers | `minimize_loss` | 2,444, 2,533, 2,172 | | 10,025, 9,602, 8,838 | | 18.1-18.4 | |
| | gloo | 2,675, 2,844, 2,359 | | 10,315, 9,308, 8,673 | | 12.9 | |

The first pair at 100 million had 4 steps. On these saturated cores, `minimize_loss` costs up to a quarter more CPU time than separate calls, and its overlap gains nothing.

## Dense models

A worker's event loop took as long as its script, mostly for work per tile. Two runs at 10 million parameters:

| Tiles | CPU, ms | Median step, ms | PSS, GiB |
|---|---|---|---|
| 56 of 0.7 MB | 1,229, 1,410 | 337, 366 | 2.4 |
| 14 of 2.9 MB | 1,158, 1,173 | 323, 311 | 2.6 |
| 4 of 10 MB | 1,047, 1,073 | 327, 288 | 2.9 |

A model now has at most 16 tiles, until they reach 5.8 MB. Fewer would leave little to overlap on a slow link; that was not measured.
The relays and servers take half of the CPU time, and the transport about half of theirs.

## Many tables

The same 2,000 rows in 200 tables take a worker 88, 93 and 87 ms, against 14-16 in one table and 102, 100 and 100 on db24485. That is 5.6-6.8 times.
Before these changes, one run took 128 ms against 17. Plain PyTorch needs 15-17 ms for that script's 200 losses, so the target leaves 0.07 ms per table, and ltps takes 0.29.

The changes were measured only together. The shares are those of the profile before them.

| Share | Work | Change |
|---|---|---|
| 18% | Polling the script's objects, nine per table | `NodeGroup` compares the unchanged dicts in one pass. Each table's closures are still polled singly |
| 5% | Announcing each table, and inserting its rows into the plan | One call for all tables |
| 4% | Inspecting a graph that is too small to split | Once in 16 steps |
| 4% | Reading `requires_grad` and clearing `.grad` through the table's class | Without the dispatch |

The wrong guess was that the exchange is the cost: its thread takes a ninth. The rest is about 500 calls per table and step, of which no kind takes over 5%.
The next step would be one row index and one autograd node for all tables. That was not built.

In DLRM, ltps adds about 20 ms to a worker's 50, and each server takes 40 ms, again without a dominant part. TorchRec looks up and updates all tables in one native call.
Each worker also kept its tables' freed initial values in the heap, 0.6 GiB, since only a large dense model trimmed it.
