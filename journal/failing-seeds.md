# Simulator seeds that fail

The target is 10,000 new seeds without a failure. Six sweeps of 10,200, with fixes between them, had 5, 7, 8, 2, 3 and 5.
The seeds below failed on abeddbf. Since the fixes of 0.4.0 changed the timing, only 1103520, 1302698, 1601190 and 1505246 do.
That does not show that the other causes are gone, so their seeds remain in `tests/known_issues/test_failing_seeds.py`.
"Oracle" marks those that the oracle reports; only `ltps verify` reports the others.

## One step without enough readers

Only a stateless job can have these, since a [sequential one](bug-guessed-rejoin.md) admits no worker. Since hops wait for a rejoining worker,
1105004 and 1700737 pass, possibly only because their timing has changed. The other three failed, each after at least three overlapping faults.

| Seed | Cause |
|---|---|
| `1601803 --restarts --relays` (oracle) | A rejoining worker had chosen a returning worker's partition for a step, and was then lost. The admission needs that step closed, and the others trained it. Making them wait is the deadlock of seed 211372; closing it empty was not tried |
| `1105004 --restarts` with `Scenario.seed = 11` (oracle) | Not found. All workers restart under changing leaders, and an aggregator without workers closes the step before its worker has rejoined |
| `1208698 --restarts` | A substitution ended and began again, so a whole rotation passed without a substitute |
| `1700737 --restarts`, `1803540 --restarts --relays` | Not found. Both workers of a site were returning, and the leader had ordered a wait |

## Deadline misses

| Seed | Cause |
|---|---|
| `1400674` (oracle) | 17 workers start behind one 100 Mbit/s link with a 64 KiB queue, and get their first parameters up to 1.5 s apart |
| `1305550 --handovers`, `1407373 --handovers --relays` | A partition or a relay's pause began many steps before the miss, outside the checker's window |
| `1410681 --restarts --relays` | The last step waits for a lost worker, and the shard names only its relay |
| `1201504`, `1811473 --handovers --relays` | A step waits for a lagging worker for longer than the checker attributes to its script |
| `1302698 --relays` | A slow worker's interval follows a step that it had finished early |
| `1103520`, `1304937 --handovers`, `1400842` | Misses of 5-14 ms beside a lagging worker or a 36 ms partition |
| `1601190 --restarts --relays`, `1706837 --relays`, `1707296 --relays`, `1807173 --relays`, `1810071 --handovers --relays` | Not examined: misses of 1-136 ms at a worker |

## Others

| Seed | Cause |
|---|---|
| `1806385 --relays` | A false duplicate. The checker takes a relay's sum for applied once an aggregator has accepted it, although that aggregator was lost with it |
| `1506571 --relays` | Chunk totals differ, since a relay was killed before it had logged a step, and the checker takes the logs for complete |
| `1505246` | A launcher received no datagram during a job of 0.4 s, and keeps trying to register |

## Tests that pin a seed

One more round trip per eviction moved three pinned seeds off their faults, and their tests passed without the fixes. Another network seed
restored one. For the other two, 900 network seeds and over 800 shifted fault times each found nothing, so they also have direct tests of `ReaderTracker`.
