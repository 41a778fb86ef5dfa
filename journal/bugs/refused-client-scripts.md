# Documented scripts crashed, or were refused

**Found by** an independent model tester of the client. The tests are the cases `progress_bar` and `other_scheduler` of tests/training/test_epoch_decisions.py.

| How it showed | Cause | Fix |
|---|---|---|
| `iterate_batches(tqdm(loader))` raised TypeError at a rollback | Releasing the iterator closed the bar. That counted as the script's change of `disable`, which the replay undid | Changes during that release count as the loader's |
| A scheduler of timm, or the script's own key `initial_lr`, was refused as an unregistered scheduler | That key counted as proof of one | The mark that an `LRScheduler` leaves on `optimizer.step` does |

Neither has a cost.

**Open.** A frozen parameter that is not float32 stays on the workers, so it counts toward the 32 MiB of their state. The shards hold only float32, and another place for it needs another checkpoint format
(`tests/known_issues/test_refused_restores.py`).
