# Path probes congested a shared link, reduced the MTU and caused a rollback

**Found by** simulator seed `1400674`, whose miss of 1.5 s had been put down to a lack of bandwidth.

**Cause.** Each process paced its probes at 8 MB/s and repeated a lost one at once, with 1.5 times its bytes of small datagrams. 23 processes behind one
100 Mbit/s link kept its queue full, which lost more probes. After 12 failures a path counted as a black hole, and the next smaller size was probed in the same way.

**Fix.** A failure behind a full queue halves the rate of that path's next probe, down to a 32nd, for 16 rounds. A real black hole passes the small datagrams, so it is found as fast as before.

| Simulated: 17 workers, 6 servers, MTU 9000, 2% loss, 3 seeds | `path_mtu_reduced` | MTU of the generations | Longest step |
|---|---|---|---|
| 100 Mbit/s and 64 KiB, before | 59-156 | 9000, then 4000 | 1,249-2,099 ms |
| After | 0 | 9000 | 179-189 ms |
| 30 Mbit/s and 32 KiB, before | 366-374 | 1450 or 1500 | 418-451 ms, in a run of 13-14 s |
| After | 0 | 9000 | 516-744 ms, in a run of 6 s |

**Failed attempts.** Without the limit of 16 rounds, a black hole behind a queue for one datagram took too long to find, since each probe fills that queue itself.
Counting the slower failures as more evidence instead reduced the MTU at 30 Mbit/s again.

**Cost.** A black hole behind a full queue takes about 1.2 s longer to find.

**Test.** `test_probes_of_a_starting_job_do_not_congest_a_shared_link`.
