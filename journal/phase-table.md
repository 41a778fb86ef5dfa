# The table of phases

The report's parts of a step are means of durations, which hide the tail that bounds a large job. The [first table of phases](where-the-time-goes.md)
came from scripts outside the product, with a clock sampler on each host. `ltps report --phases` replaces them.

| Decision | Alternative | Reason |
|---|---|---|
| Heartbeats bound each clock's offset: the leader reads its clock between a heartbeat and its reply | Offsets from the times of gradient messages | Those are the delays that the table is meant to show. Heartbeats need one more field, and give a bound on the error |
| A new field for the leader's monotonic time | The existing `leader_time` | That clock stops while the leader is paused, which would shift the reference |
| A second pass over the ends of the logs, for 200 steps | Accumulate in the summary | A step's quantiles need every process's value and clock offset, and logs arrive in any order |
| Fields in `worker_step` and `step_closed` | An event per phase | An event's header alone has about 150 bytes |

On one machine, where the true offsets are 0, the corrections were at most 0.6 ms, with a stated error of 1.9 ms. In the simulator, offsets of 80 and -30 ms
change no figure by more than 0.5 ms. The stated error is half a round trip, since an asymmetric path cannot be told from an offset.

For 200 steps of 512 workers, 64 relays and 64 servers (172 MB of logs, cloned from a small run), `--phases` took 14 s and the whole report 32 s,
in one run each on shared cores. Both had to rebuild the summary, which a coordinator's directory already has.
