# Moving the link to its own thread

`transport/io_kernel.run_link` needs no GIL, but it runs on the event loop's thread, so nothing is paced, acknowledged or repaired while a node computes.

A prototype ran it on a thread of each server and relay, with one mutex around the link's tables, in place of the sender and reader threads. **It was slower, and is not adopted:**
`reference` at 10% loss took 143, 138 and 133 ms per step, against 131, 130 and 129 without it (alternating runs of 12 s on 32 idle vCPUs, both with the single rate controller).
The cause was not traced, and it was not measured at full size. A design without a mutex needs the following.

| Today | A separate thread requires |
|---|---|
| Python calls `add_transfer` and `close_connection` on the link's tables, and edits them in `add_peer`, `probe_path`, `_verify_source` and `configure_pool` | A command ring. Packet numbers are nonces, so only one thread may ever touch a connection. |
| `LinkTables`, `RouteTable` and the delay queue grow by reallocation | A handshake that parks the thread. The kernel already returns for `SPANS_EXHAUSTED`, `SYMBOLS_EXHAUSTED` and `DELAY_QUEUE_FULL`, but would then wait for the GIL: reserve ahead. |
| `on_sent` stops the kernel (`has_due_callback`), so that its message shares the transfer's closing status | Transfers that need no message after them, or one that is queued with the transfer. |
| Notifications point into the input and delivery batches, which the next read overwrites | Rings that Python frees. Credit must then follow that consumption instead of the socket's, or a busy node loses chunks that were acknowledged. |
| Unknown sources, oversized chunks and stream reassembly run in Python | They may stay there, if datagrams of an unknown source are set aside instead of stopping the batch. |
| `TRANSFER_RELEASED` lets Python free a transfer's memory | Unchanged, through the notification ring. |
| `get_chunk_size`, `collect_counters` and `get_busy_time` read the tables; `collect_counters` also resets `interval_min_rtt` | Single-writer counters. Busy time must come from the node's loop. |
| A hung node stops acknowledging, which `peer_unresponsive` and the reported host delay reveal | Heartbeats stay on the node's thread, so that a live link hides no dead node. |
| The simulator calls `deliver_batch` and `fill_batch` directly | The same rings, with the seed choosing when each side runs. |

The sender and reader threads exist to take work from the event loop, and could then be deleted.
