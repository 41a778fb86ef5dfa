# A TCP peer with the same bytes

**Problem.** On full links, ltps beat TCP by sending fewer bytes, which TCP could copy. That says nothing about loss tolerance.

**Choice.** `benchmarks/peers/replay.py` sends messages of zeros with the dependencies of the exchange. Their sizes come from the production
workers, aggregators and shards, run in one process on the job's real batches. Replaying a recorded trace was rejected: its order would add
dependencies that only held by chance. As a check, without loss the replay put 8.8 MB per step on the site links, and ltps 8.8 MB.
The replay's servers do no arithmetic, which favours TCP.

**Tuning.** Mean wait between two computations at 10% loss, with 71 ms of sleep as the computation. One run of 66 steps each, five at a time, at a load
average of 50-85 on 32 cores. Without loss the wait was 70-91 ms there, against 17 ms of link time, so only large differences count.

| Settings | Mean, ms | p99 |
|---|---|---|
| BBR with the tuned sysctls | 178 | 537 |
| Background paced at 95 Mbit/s per pair | 179 | 1,154 |
| Three small segments after each message, which reveal a lost tail | 138 | 387 |
| Both | 142 | 607 |
| Both, and critical traffic paced at 100 Mbit/s (chosen) | 127 | 306 |
| Six segments, background paced | 126 | 258 |
| CUBIC, three segments | 417 | 1,002 |
| BBR, three segments, striped over 2, 4 or 8 connections (a later batch, at a higher load) | 187-219 | 415-2,114 |
| CUBIC over 8 connections; Reno over 4 | 304; 307 | 654; 996 |
