# Simulator seeds that fail

Six sweeps of 10,200 seeds before 0.3.0, with fixes between them, had 5, 7, 8, 2, 3 and 5 failures. The causes below come from traces on abeddbf,
since a change of timing moves a seed off its fault. Those that are open are in `tests/known_issues/test_failing_seeds.py`.

While the excuses were being bounded, 4,550 new seeds across all flags ran on six successive versions. Eleven failed, and all pass now: 10000347 through the oracle,
and 10001202, 10001313, 10001419, 10001446, 10001755, 10001762, 10002613, 10002730, 10003224 and 10004488 through
[causes that the stricter checker did not measure yet](bugs/unbounded-excuses.md).

For 0.5.0, 10,000 seeds from 77000000 ran on 508f31be, in eight combinations of flags. Eleven failed:

| Seeds | Finding |
|---|---|
| `77007263 --relays` | A deadlock, now fixed. A worker rejoined behind a relay during a placement change, when one aggregator had closed the routing's last step and another had not. The relay's offer stayed provisional, which a worker without a relay would have accepted. 700 further seeds pass with the fix |
| `77003947`, `77007521`, both `--restarts` | A step had no reader for a partition. In the first, the successor was lost during a rewind; the second was not traced |
| `77004785 --homes --restarts --relays` | A false finding: the shard's digest equals that of the generation before, but the oracle had not seen the one between them |
| Seven, five of them with `--homes` | Steps whose unexplained part is 307-567 ms, for a deadline of 300. Two of the three that were read have site links of 4 Mbit/s |

Between 0.3.0 and 0.4.0, sweeps across all flags gave this: 2,000 seeds on 286d466 had no failure, 3,000 on 72acc0c one (`42030477 --restarts`, a false finding), 1,000 on 0c759cb one
(`43010019 --relays`, an undetected relay loss), and 1,500 on 03c2386 none. Both causes are fixed. Of 4,750 on eebfe2b, five fail; they are in the second table below, and fail on 3f7ae2d too.

## On the bucket exchange

Of the twelve open seeds below, five still fail: `1103520`, `1400842`, `1302698`, `50008016` and `50016176`. The other seven pass, probably only because their timing has changed, and left the test.
3,400 new seeds from 71000000 on 2fd9c3d, across `--relays`, `--restarts` and `--sequential`, added these:

| Seed | Miss | Cause |
|---|---|---|
| `71001156 --sequential` | 1.9 s in step 1 at a worker | The inter-site MTU is 1280, and the remote workers get their first assignment 1.4-1.7 s after the others. Fixed: small messages that the path dropped bypassed the pacer but were charged to it, without a bound. `6020 --handovers` stalled for 55 s that way |
| `71001292 --sequential` | 1-7 ms at a worker | 17 workers with fp32 values and `transport.site_rate_mbit = 50` need 280 of 300 ms in every step |

Porting the scripted tests found what no seed had:

| Bug | Fix |
|---|---|
| A substitute trained a step that a hop had accepted from the evicted worker. It needs a substitute that chooses its partition for the open step only after the eviction | Servers report fence steps again (`test_fence_steps.py`). The guess that the hops' member lists made them needless held only for the worker's own successor |
| A step waited beyond its timer for a rejoining worker, whose offer came up to a whole computation after the others had begun | Only a generation's first step waits for everyone |
| A relay logged nothing for a step without due workers | It logs every step after its first |
| A move was announced for step 2^31 | None is announced beyond `job.step_count` |
| Uniformly random rows moved once, in about 10,000 steps of an owner | The standard score that permits moves rose from 3 to 4.5. In five regional seeds, 0-5% fewer increments then reached a moved row |

## Open

| Seed | Cause |
|---|---|
| `1304937 --handovers`, `1810071 --handovers --relays`, `1302698 --relays` | A worker pushed one step early, since its batch was short, and the next after a step that waited for a lagging worker. Each shard's interval met the deadline; the worker's is longer by the difference of its two script times |
| `1103520`, `1706837 --relays` | A worker that needs 75% of the deadline in every step is waited for, and a pull with loss or a handover follows. The misses are 3-13 ms. `ltps verify` compares that worker with its own median, and so finds no straggler |
| `1400842`, `1707296 --relays` | Misses of 14 and 1 ms at a worker. Steps closed by their timer with a site running a step behind, and then a 36 ms partition or a straggler's backlog added to the pull |

All seven were traced a second time on abeddbf, and no timer was wrong. They were not excused, since the promise covers such a worker.

- In the first five, the step had to wait for a slow worker: in a flush, at a staleness bound of 0, or as half of its site. Every shard met the deadline.
  A worker's interval is that of the shards plus the change of its own script time, so only holding back an early push would hide the miss.
- In `1400842`, `1706837` and `1707296`, the late step also reads a row that was not announced, which waits for the private stage. That took 31-73 ms of round trips
  after a first stage at 75-85% of the deadline. Sending private rows before the next version would save a part of it, but puts them ahead of critical traffic in every slow step. It was not tried.

An outage of one worker's link with momentum or Adam (`test_deadline_misses.py`) has no safe fix either. For the model, omitting that worker is the same as omitting a slow one,
which [cost 7-26%](bugs/omitted-workers.md), so the step waits and says so.

Only the faults of these five were read; no fix was tried:

| Seed | Miss | Faults at the time |
|---|---|---|
| `50001197` | 1.7 s at a shard | A site's outbound partition of that length, whose sending server was killed before it logged the failed path |
| `50002004 --relays` | 1.4 s at a worker, of which 1.1 s are explained | A slow first step |
| `50014139 --restarts --relays`, `50008016` and `50016176` with `--sequential --restarts --relays` | 0.9, 2.0 and 1.8 s at a worker | Workers restart while the coordinator is paused or killed |

## Fixed

| Seed | Cause |
|---|---|
| `1601803 --restarts --relays` | [A step without readers](bugs/step-without-readers.md) |
| `1400674` | [Path probes congested the link](bugs/path-probes-congest-a-link.md) |
| `8100056 --restarts --relays` | [A server fenced a live relay](bugs/fenced-live-relay.md) |
| `1806385 --relays`, `1506571 --relays`, `1700737 --restarts`, `1803540 --restarts --relays`, `1208698 --restarts` | [False findings](bugs/false-findings.md) |
| `1505246` | A launcher without children received no datagram during a job of 0.4 s. It cannot tell that from a job that has not started, and exits after `cluster.stall_timeout_s`. The oracle waited for 8 s; it now waits that long for such a launcher only |
| `9200127 --relays`, `10000347 --relays` | A cold start waits for a server that never returns. The oracle now allows that wait, while such a fault lasts |
| `1601190 --restarts --relays` | The leader dated a wait for readers by heartbeats that were four steps old, outside the checker's window |
| `1305550 --handovers`, `1407373 --handovers --relays`, `1410681 --restarts --relays` | Steps went on without a silent worker or relay, so its fault lay many steps before the miss. Since 0.4.0 they wait at the staleness bound |
| `1201504`, `1811473 --handovers --relays` | A lagging worker that had skipped steps was waited for. Since 0.4.0 none skips |
| `1807173 --relays` | A worker was killed in a long batch, whose script time no log had. `node_lost` now has it |

`1105004 --restarts` with `Scenario.seed = 11` lacked readers in one step, when an aggregator without workers closed it before its worker had rejoined.
Hops now wait for a rejoining worker's first step. It was not traced again.

## Tests that pin a seed

Each fix of the nine pinned tests in `tests/simulation/test_seeds.py` was undone in turn. Three tests failed. The other six passed without
their fix, so direct tests replace them, and each of those fails without it. Of four seeds in other files, 217271 fails without its fix, and 211372 and 922102
are replaced too. 905158 guards an allowance of the oracle that it no longer needs. The remaining pinned seeds were not checked.
