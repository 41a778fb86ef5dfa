# Relays in the simulator

Relays had only tests on real processes, which all passed. The simulator runs the production
`HostNetwork` and `RelayNode` over a channel of 16 records. `--relays` is a separate family of seeds,
so that the other seeds keep their meaning. About 460 seeds found these faults, except the last, which took thousands:

| Fault | Change |
|---|---|
| Shards waited forever for a worker that a relay had named as absent, and that then exited or left | The relay amends its end markers |
| A relay dropped an exited worker at once, so steps exceeded the loss limit until the coordinator noticed | It counts as absent until its removal |
| A relay never closed a step that all of its workers had skipped | It closes the steps that the shards have closed |
| A late message that a relay accepted after its last step was in no log | It is logged at the exit |
| A relay exited while a worker without any step still read the final rows | Such a worker keeps it running |
| A rejoining worker without data stayed "loading", and the job waited for it | `finish` ends that state |
| With `staleness_bound = 1`, a late shard's rows also lacked its cold stage | Cold messages need a bound of 2 |
| Servers fenced a relay whose workers were all evicted, but one of them restarted into a new generation first, so it kept running and the job stalled | It checks for surviving workers before it changes the generation |
| The same, but the restarted worker finished without a step, which kept the relay running, and ended with old parameters (`713377 --relays`) | After an eviction, only a worker that the servers have confirmed keeps it running |

A test on real processes found one more: an absent worker counted as a whole chunk of a message of one
or two, so one of six exceeded a loss limit of 0.3. Counting fractions of chunks left the absence out
of the logged counts, which `ltps verify` refused. The relay pads such a message to one chunk per worker.

Open: seed 158 fails the counter oracle with `compensation = "rescale"` and int4 between sites. Its
errors are multiples of 1/14, so the oracle probably mistakes error feedback for an increment.
