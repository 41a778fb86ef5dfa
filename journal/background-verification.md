# Verifying while the job runs

**Problem.** `ltps report --check` read every event. The synthetic logs of a full-size night (`benchmarks/full_size_logs.py`: 72,000 steps of
1,480 events, with late workers, stalls and 360 deadline misses) took 44 ms per step, so 53 minutes. A gate should take under a minute and 1 GB.

## Options

All figures are single runs on a machine whose other cores were busy.

| Option | Result |
|---|---|
| Faster checks | Decoding each line once into its type, and skipping metrics: 44 to 30 ms per step. Later checks made it 32. Decompression and decoding into dictionaries alone take about 10 ms, so 12 minutes. A gate of one minute would need 0.8 ms |
| A thread of the launcher | Not built. It would hold the GIL for a tenth of the time, and the launcher restarts processes |
| A permanent process that saves its verdict | Not built. Checks across logs consume the state, a late log needs the state anyway, and every small job would pay for the process |
| **A process per 400,000 events that loads, extends and saves the state** | The gate takes 38 s and 596 MiB. An update takes 19 s per 120 s of training at the night's end. A killed process needs no recovery of its own |

Of the gate's 38 s, loading the state (58 MB) takes 2, the 300 unchecked steps 12, and the checks across logs 5, of which the misses are 4.4.
The rest is the summary's last minute, the phase table and the HTML page. Catching up over the whole night took 40 ms per step, with the saves.

## The same result in any order

From scratch, coordinators are read first. A live reader cannot do that, and these depended on the order:

| Dependency | Change |
|---|---|
| Steps that arrive before their `generation_started` | They wait for 5 minutes. If the start arrives later still, the state is rebuilt |
| A leader continues another's reader changes, and its pauses went only to generations already seen | Coordinators' events are checked last, merged by time |
| An aggregator's late start is legal only after a placement change | Judged at the end |
| The site of an outage's peer came from the logs read so far | Looked up at the diagnosis |
| Which 20 violations are listed, and which cause is the example | Sorted |

The last row's examples were found by comparing whole results over 150 simulator seeds with randomly lagging logs: 3 differed. Afterwards none of 130 did.

## Memory

The first idea was to drop the evidence of old steps. But a late log can have a miss in any step. Evidence is instead compressed in blocks of 32 steps,
and only the blocks around a miss are opened again. The state is a pickle, restricted to the verifier's classes, since users copy output directories.

## What remains

- A night in which most steps miss the deadline needs 12 ms for each, so 14 minutes. Its verdict is at best `warning`, but only the diagnosis can tell that from `failed`.
- The process has a niceness of 10, and needs 10-16% of a core. On a host without an idle core it can fall behind, and the gate reads the rest.
- The effect on the step time was not measured at full size. A local job of 20 ms per step ran with it, and gave the same result as from scratch.
