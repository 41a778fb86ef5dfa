# Audit of the tests that were replaced or loosened

A model that wrote none of the tests read every removed or changed line of `git diff 917737f 286d466 -- tests benchmarks`,
and the loosened checks that [the earlier review](bugs/unbounded-excuses.md) had left out. All results are for 286d466.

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

## The fixes after 286d466

The same review, of `git diff 286d466 25841bf -- tests benchmarks docs README.md CHANGELOG.md`. No benchmark changed.

| Test | Verdict |
|---|---|
| test_overlapping_failures, two `during_a_wait` tests | Right for their kill time, which leaves a partial batch. But no case had a wait without a rollback any more. The original assertions are back, with a kill 10 ms later |
| test_interrupted_stages | Stricter: the whole batch, the rollback's reason, and a relay case |
| `undetected_relay_loss` disables the partial-batch check | Kept: the fixture disables the rollback in order to test the fences |
| test_outcome_of_an_earlier_night... | As strict: its assertions on the second night are unchanged. The first night now succeeds, so the paused host's exit code 0 is right |
| test_newer_checkpoint_that_appears_after_the_wait_is_restored | Same assertions after a simulated reboot. With witnesses the launch exits with 6 instead, which a new test asserts |
| test_wait_that_spans_several_steps... | As strict: one wait is logged at steps 7 to 10, so three records continue it |
| test_restored_script_state | Stricter for three variables and the initial weights, where a warning no longer passes. Two variables of a LambdaLR now expect a refusal, even without a restore. The original expectation is an xfail, test_schedule_variables.py |
| test_complete_state_reloads_only_the_last_batch | Weaker, and kept: a resume must reload the epoch to find a changed batch |
| The refusal of a torchdata.nodes pipeline | The original pipeline now resumes exactly. The replacement had also dropped the script's epoch loop; both forms run now |
| test_script_variables | Stricter for plain variables. It had lost the integer case, which is named but not restored, and the module's resume at step 6. Both are back |
| test_script_objects, test_verified_restores | Stricter: exact steps or a refusal instead of a warning |
| `swapped_weights` in test_complete_data | Kept under another metric name: as `checkpoint.best_metric` it described weights that are not exported, and is refused |
| test_ended_partitions, test_batch_counts | Stricter: exact counts. The xfail's original passes, and its replacement covers what is left |
| test_use_of_a_result_that_did_not_fit... | Weaker: a refusal, itself newer than 286d466, became a warning, because it also stopped scripts that only log the result. The wrong value has an xfail and a README line |
| Tests that left known_issues | Same assertions. The changed labels no longer permit a warning; the 0.3.0 logs gained a negative case. The leaderless xfail now loses a host, and its original passes |

**Wall-clock limits.** Three tests had to start a job within `cluster.stall_timeout_s` = 10 s: the host without a result, and two of
test_etcd_records. 2adf357 gave them 30 s, although none had failed; that is [undone](#the-commits-up-to-3f7ae2d). test_false_violations, test_ended_partitions and
test_leaderless_exits passed at a load of 45-110 on 20 cores, the second four times and the others once.

| Promise that got weaker | Where |
|---|---|
| A returned total is reset without a warning if the script was edited. Reproduced: a rate of 0.01 instead of 1 (xfail in test_inexact_resumes.py) | training.md |
| An oversized result is recomputed with newer weights, with a warning only if the script has `state` | training.md |
| Variables are not restored beside a differing flag, or from the end of a finished job; they get a warning | training.md |
| A changed constant string or directory in a batch is ignored; it used to get a warning | data.md |
| The batches of a lost stateless worker since the last checkpoint are not compared, nor the earlier ones of a source whose state was edited or whose replay raises | data.md |
| A resume reloads all trained batches of `load_batch`, and a stateful source's epoch | data.md |
| A lost stateless worker can cause a rollback, and the simulator permits that. Promise 7 is stronger in exchange | recovery.md, simulation.md |
| A wait across a failover in logs of 0.3.0 is not checkable. A worker that was evicted despite its heartbeats explains a miss | verification.md |
| With etcd, a crashed run needs `--restart` after its deletion (xfail in test_lost_hosts.py) | operations.md |
| Newly refused: `torch.jit.script` of a converted table, a best metric of other weights, a LambdaLR method's changed variable, a curriculum in a global variable | CHANGELOG.md |

guarantees.md only lost exceptions. A restore may lose one validation's `max_norm` renormalization (xfail in test_renormalized_rows.py).

## The commits up to 3f7ae2d

Another model, which wrote none of these changes, read every removed or changed line of tests/ in `25841bf..3f7ae2d`, commit by commit from 03c2386 on,
and those of the audits above, 8789884 and 2adf357. No line of `ltps verify`, the simulator's oracles, tests/promises or the benchmarks changed in `03c2386..3f7ae2d`.

| Change | Verdict |
|---|---|
| `cluster.stall_timeout_s` from 10 to 30 s in the three tests of test_etcd_records and in `test_host_that_never_receives_the_result...` (2adf357) | Loosened without a failure. Restored to 10 s. All four tests passed in each of five runs, at a load of 33-85 on 20 cores |
| The two `during_a_wait` tests, the refused order and test_script_variables (2adf357) | Stricter: every earlier case remains, with its timing and assertions |
| test_late_batches_at_job_end, test_parity, test_link_churn, test_eviction_stalls, test_even_data (8789884) | Stricter: more cases, more records, or one duplicate order fewer. The limit of 900 ms is unchanged |
| A converted table's jagged ids (96ddc7b) | It expected a refusal, and now compares the values with the unconverted table's |
| test_repeated_rollbacks.py was deleted (eec246c) | A duplicate: test_repeated_failures.py has an xfail with the same fault and assertion |
| The xfail of a hung script's late eviction was retimed three times and removed (a92b9e5) | It had never failed. test_hung_restart.py replaces it with the finder's script, and also checks the weights |
| The xfail of a set that guards a branch moved to real processes (89ed38c, ed6c9d3) | As strict: it compares with PyTorch |
| `ltps report --check` reads `ltps_failure` (dd1f34a) | Stricter |

## Changes after 3f7ae2d

Two independent model reviewers read them. No seed or numeric tolerance changed, and docs/guarantees.md is unchanged. Four tests cover less:

| Test | Change | Reason |
|---|---|---|
| `test_replacement_trains_while_another_lost_host_is_absent` | A host with a new name now waits with a message | The old assertion demanded a guess between two vacant indexes |
| `test_script_that_cannot_run_twice_gets_a_new_process` | It runs without a relay | A [second restart behind a relay](bugs/late-script-restart.md) is an open bug with its own test, and failed it once |
| `test_resume_runs_a_one_time_branch_again` | Its set holds names instead of integers | The set of integers is an open bug, with an expected failure |
| `test_stores_of_diverged_branches_are_refused` | It uses completed branches | An interrupted branch is now accepted |

`test_no_loop_makes_a_system_call_on_a_file` failed once: a server needs 15 s to start under strace, and the test drained a host before the killed server had returned, which ltps rightly refused.
It now waits for that server.

## A search for intermittent failures in 24e0463

In the logs of three full runs, the first generation began after a median of 3.1-3.8 s, and within 4.6 s in 90% of the launches.
No limit, workload, seed or assertion changed:

| Test | Race | Change |
|---|---|---|
| test_etcd_records.py, `test_host_that_never_receives_the_result...`, `test_past_and_future_stop_times...` | The import of PyTorch counted toward 10 s or 20 s; the last two had failed under load | The launchers import it before their timers start (tests/support/preloading.py) |
| test_leaderless_exits.py, `test_only_shard_leaves_a_hung_disk` | They read one process's events after waiting only for another's. Found by reading | They wait for the event |
| `test_worker_on_a_spare_host_causes_no_duplicate_finding` | The wait ignored a successor that started before the test read the clock. Found by reading | It reads the clock before the kill |

Two independent model testers read these changes, the others since 24e0463, and those of 16f7c52, 58f53d7 and 24e0463. Only 58f53d7 is less strict: it removed a case with the fix that it undid,
which is now a known issue. Since 16f7c52, no test has a disk regain a dropped vote. They also accepted two new allowances of `ltps verify`, by reading alone:
a replica whose server's log is absent counts as unconfirmed, and a generation without its coordinator's log has no comparison of receipts.
A third found two more: d277e6d and 047aeaf each undid a fix, and made its test an expected failure.
