# The report's batch counts differed from the model's values

**Found by** independent model testers of the promises and of the checks.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 9 of 10 skipped batches were reported after a new leader evicted a worker in the last step | The hop logged only closed steps, and the leader's absence began after the open one | The step that a hop had open and lacked counts as absent, once it has closed | `test_step_that_was_open_at_an_eviction_is_skipped_if_it_closed` |
| With `logs.max_process_mb = 0.1`, 6,942 of 7,000 trained batches were reported | A segment that exceeded the limit by itself expired as it was completed, before the summary had its last lines | The newest complete segment is always kept | `test_follower_misses_no_event_if_one_segment_exceeds_max_bytes` |

**Cost.** A log can exceed a very small `logs.max_process_mb` by one segment.

A killed worker's whole batches also counted as skipped under packet loss. Since [partial batches roll back](partial-batches.md), one rerun of that case gave exact counts.

**Repeated restarts.** A model tester of the rollbacks saw 8 skipped batches reported for 5. Each successor that died before its first push had logged the same first step, and the report summed
the ranges. It now counts each step once. Test: tests/analysis/test_final_absence.py.
