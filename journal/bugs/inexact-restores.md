# A restore continued with other data or other rates, or failed

**Found by** independent model testers of data loading, of the Trainer and of long jobs. These mattered more once a lost worker also caused a rollback.
Unless a row names another file, its test is in `tests/training/test_exact_restores.py`.

| How it showed | Cause | Fix |
|---|---|---|
| With a file order drawn per epoch, 180 of 1,200 samples were trained three times | Only the last three loops' generator states were saved | Also those of the loops after which the script drew, up to 256 (fewer with over 16 workers) |
| A `state_dict` that omits the order was accepted: 194 samples three times | Fields that differed between two reloads were ignored as random, even all of them | The iterator that continues must have yielded a field of the last batch. Otherwise the pass is replayed and compared |
| A second resume of a `StatefulDataLoader` crashed | torchdata counts the loaded batches twice | A state that raises an exception is not used |
| Half the batch size repeated 344 samples (`test_stateful_sources.py`) | The state was loaded without any check | The pass is replayed to the same sample, or refused |
| Another worker count repeated 68 samples with bucketing, and 2 without (`test_loader_positions.py`) | Any `DistributedSampler` counted as proof of the order, and the share was rounded down | The batches must be that sampler's, and each worker gets its exact share |
| An empty epoch ended all later ones (`test_loader_positions.py`) | It was taken for an empty partition | Only with unlimited epochs |
| A reordered group lost its decayed rate | Edits were looked up by the first parameter's name | By any parameter's name |
| A rate set from `step_index` was decayed twice | The value at the first loop counted as an edited initial rate | The initial options are fixed before the script first reads `step_index` |
| An edited rate reverted at the next `scheduler.step()` | The scheduler loaded its old `base_lrs` | A checkpoint has `initial_lr`; if that differs, the script's base rates stay |
| A lost server failed a script that normalizes rows | It raised on the zeros of the discarded step | That exception restarts the script |
| A grown buffer, or a module in `state` that holds the model, failed every restore | Both were loaded in place | The buffer of an unchanged script is resized; the model's keys are omitted |
| A long replay counted as a stall | Only forward passes counted as activity | Replayed batches count too |

**Failed attempt.** The state was first verified with one iterator and continued with a second. A dataset that shuffles by its
number of passes then passed the check by coincidence, and continued in another order.

**Cost.** Within an epoch, some changes of the batch size or the worker count are now refused. A stateful source whose every field is random is replayed.
A worker's state grows by about 5 kB for each loop after which the script draws random numbers.

**Regression.** The fix for a rate from `step_index` made a resume ignore an edited one; see resumed-rates.md.

**Not fixed.** A draw that only an unskipped validation precedes, or one beyond the saved states, is now made up for or refused; see [unverified-restores.md](unverified-restores.md).

## Found by the seeded test

| How it showed | Cause | Fix and test |
|---|---|---|
| A job finished after 20 of 30 steps | The skipped batch of a counting loop had the next step's `step_index`, and triggered that step's `break` | It has the last trained step's; `test_loop_counters.py` |
| Workers had different hyperparameters after a rollback | The interrupted step was the last of its loop. The script then called `average_metrics` in the new generation without a restore, and took part in its first step | That call restarts the script; `test_random_faults.py` |
