# `full` with spares and failures

## Questions that need machines

A 32-core machine cannot hold `full`'s 72 or 512 workers without their competing for cores, and its hosts cannot be slow independently, or vanish.

1. On 9 + 9 hosts with 3 spare ones: what do rewinds cost without failures, what does the split of a clipped step gain, do spares move, and how long is the pause for a killed worker, a lost host, a lost server and a cut link?
2. Only if those work, on 64 + 64 hosts with 8 spare worker hosts and 6 spare servers: how much of the wait for the slowest host do spares and `sync.omit_late_workers` remove, and how long are the same pauses?
