# A lost host's workers were requested only from a host that could start no more

**Found by** an independent model tester of the core.

**Symptom.** With hosts of 1, 3 and 3 workers, the loss of one with 3 stalled the job until it exited with 5.

**Cause.** The coordinator asked the host with the fewest workers. A host starts at most twice its own number, and ignores further requests.

**Fix.** Earlier requests count as workers, so such a host loses its turn.

The same tester found that a DataLoader job did not survive the loss of a site. A DataLoader narrows the job's scope to `"worker"`, since no
other worker can take turns on its partition, and that narrowed scope also selected the hosts. `data.scope` now does.

**Cost.** Each ignored round delays the takeover by 5 T.

**Test.** `test_host_that_cannot_start_more_workers_is_not_the_only_one_asked` and the `iterable` case in tests/training/test_leaving_host.py.

## Full sites, and relaunches

An independent model tester of the promises found two more stalls that ended with exit code 5.

| Symptom | Cause |
|---|---|
| A site loses more workers than it keeps | Other sites were asked only if the site had no worker at all |
| A host that took over a worker is relaunched | It was taken to restart that worker by itself, and was never asked again |

**Fix.** The coordinator no longer guesses from turns. Each launcher reports its `--workers`, so the coordinator knows which workers a host starts by itself and how many
more it can start. No request is ignored, which also removes the delay above. **Test.** `test_takeover_uses_another_site_and_is_repeated_after_a_relaunch`.
