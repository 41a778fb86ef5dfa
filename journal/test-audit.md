# Audit of the tests that were replaced or loosened

A model that wrote none of the tests read every removed or changed line of `git diff 917737f 286d466 -- tests benchmarks`,
and the loosened checks that [the earlier review](bug-unbounded-excuses.md) had left out. All results are for 286d466.

## Tests of known issues that were rewritten

34 original cases ran unchanged. 29 passed. The other five:

| Original | Result | Verdict |
|---|---|---|
| A stream with changed labels | Exit 0 with a warning; 200 of 240 counts are wrong | Still open. Its replacement has other data and is refused. The README's line covered it, but no test had a stream |
| File order after a skipped draw | Exit 2 | The replacement expects this refusal instead of PyTorch's model |
| `weight.shape[0]` in a compiled lookup | Differs by the rounding of `compact`, the default of the tests' jobs | It had been dropped. Restored with fp32 |
| Two evictions under a paused leader, on real processes | Over their 20 s limit on an overloaded machine; they pass with 120 s | Not restored. They measure steps within a generation, and so miss the 12.4 s without a step before the rollback. test_leaderless_eviction.py has that open bug. Simulated tests cover the fixed one |

| Replacement | Verdict |
|---|---|
| Persistent loaders, a later `state` object, a shared iterator | More interruptions, but all in one process. The originals are back on real processes |
| Validation through `torch.compile(model)` | The replacement ran no forward pass. Restored |
| Silent workers during an eviction | It checked only the hops. Live workers' steps are checked again. Periodic checkpoints stay off: promise 3 lets their step wait (1,111 ms) |
| `counts == [1, 1, 1]`, `running_mean == 3` | Stricter, with more cases |
| `counts == 40` | The same losses, in a unit test of the divergence detector. The original passes |
| Lookups of several threads, without a 15 s limit | Kept: the bug was a hang, which the job's timeout still finds |
| The other loader, stream, scheduler and requirement cases | As strict. Their originals pass |

## Other changes of 0.4.0

| Test | Verdict |
|---|---|
| test_parity, test_link_churn | The link may now deliver an original after its recovered copy. Both tests also allowed the reverse order, and no longer do |
| test_even_data, one or two extra generations | Both orders are valid. It now asserts that only the killed server and the two script restarts are losses |
| Eight pinned seeds that became direct tests | Each fails with its fix undone, and the seeds still pass. Undoing the call of `record_subscription`, or the `may_rejoin` term of a stricter wait, failed no test in the replacement's scope. Each has a test now |
| test_blocked_scripts, test_epoch_loop, test_lost_relays, test_loader_positions, the site's `data.scope` | They follow design changes, and assert the new result exactly |
| test_complete_data calls `model.eval()` | Weaker. test_partial_means.py has the open bug |
| test_simulated_timing, test_overlapping_failures, test_refused_position, test_same_samples, test_suite | Stricter |
| The tuned rate of `few_shifts` | Doubled, to the value that it had before. Not measured |

## Checks that were loosened before 0.3.0

| Check | Verdict |
|---|---|
| tests/promises: rounding times the relay's size | Kept. Promise 5 rounds down to whole chunks, and a relay's chunk has an element of each worker. Without it, a correct run of 16 workers had 23 findings |
| A process's last step may repeat; a repeated push counts for each process | Kept: two applied pushes are still found in the values |
| A read may match `staleness_bound + 2` versions | Kept: promise 2 allows a later version. The one record with estimates also passed with 2 |
| `late-biased`: 40% of the sleeps, and a rest of 34 steps | Kept: the lateness budget permits no more, and the manual says so |
| `--long-timeouts`, no deadline in `late-` cases, 7 workloads in CI | The manual states these limits. The whole suite has no result with fp32 |
| A late batch before a `break` (7fd3de9) | Weaker: it lost the case (3 steps, 1 s), and had 1 host per site instead of 4. Restored |
| A swapped seed (7e63e20); direct tests for seeds (cdab011) | As strict. The seed's test asserts that it reaches its fault, and the direct ones fail without their fixes |
| A slow link's 60 ms became 30-72 (e9d5ac9) | Kept: the sum of both delayed parts is still within 12 ms of 60. The shard's part is 56 ms |
| Skipped or discarded steps (4470bc8); the resized straggler (f12479c) | Superseded: both now assert that no batch is skipped |
| A removed server and a delayed fault (7132a51) | Stricter: the coordinator is the only cause |
| Inference mode is not drawn (37926e7) | Kept: PyTorch's reference raises. That script has its own test |
| An injected discard (c616440) | Kept: the test is about the page's text |
| The oracle's loss limit, 0.4 to 0.6 (6337561) | Kept: with 0.4, a step cannot omit one of a site's two workers, so nothing is discarded |
| The byte bound, 0.6 to 1.1 (6337561, 5361a49) | Kept: deltas went from 4 to 8 bits, and the error bound is as before |
