# A restarted or lagging worker guessed where to continue

**Found by** three independent model testers, of data loading, of the Trainer and of recorded histories, with 13 scripts.

## How it showed

| Fault | Result, often with exit code 0 and the verdict `good` |
|---|---|
| A worker is killed, and the script keeps a counter or a loss weight in `state` | That worker used an old value for the rest of the job: a weight of 0.25 beside the others' 1 |
| A worker is killed or paused near an epoch's end, with a scheduler in `state` | The job failed for different hyperparameters. With `ReduceLROnPlateau` or `StepLR`, so did every resume |
| A worker is killed after a shorter accumulation, or after 100 `continue`s | 6 batches trained twice; 201 of 300 never trained, and 1 counted |
| A worker is killed after a `break` | It trained 179 excluded batches, or never ended |
| All workers are killed in a loop with `enumerate`; a spare takes over in step 0 | A batch trained twice |

## Cause

The worker loaded the last state that it had submitted, and moved only its data position to the open step, by the size of an
earlier step. What the script would have done in the missed iterations cannot be known without running them. Two earlier
fixes had added a state submission or a rule for each case that was found.

## Fix

A job is *sequential* unless the step index determines everything that the Trainer would restore. A sequential generation admits no
worker and announces no eviction. Steps, checkpoints and means therefore wait for a lost worker without any further rule, and the
job rolls back once every partition has a process again. Deleted: the estimate of missed batches, the step that "stays owed" in a
counting loop, the inference that training had waited, and the state submissions at each epoch and edit.

A loader, `state`, buffers and a counting wrapper are known before the first step. An edit of a hyperparameter, a random draw, a
`break` or an `average_metrics` shows only when it happens, possibly while a worker is absent. The script's worker then names
the step, every worker reports where it last rejoined, and the coordinator confirms the generation or rolls it back. Until then no state is
submitted, so no checkpoint is later than the missed step. Servers repeat the requirement to a new leader, in case all workers are lost too.

One estimate remains: a checkpoint of 0.3.0 or earlier can hold an absent worker's older state. It resumes as it did in
that release, and the verdict is a warning that names the worker.

| Option | Why not |
|---|---|
| Take `state` from a live worker | It can differ by worker, and the data position always does |
| Submit a state in every step | Up to 32 MiB per worker and step, and the missed iterations are still not run |
| Roll back at the eviction | The new generation would lack the worker, and need a second rollback |
| Always roll back | A stateless `load_batch` job, such as the reference workload, rejoins exactly |
| Block every script until the confirmation | Built first. Under congestion, the round trip made one simulated step take 702 ms for a deadline of 300. Now only a worker that knows of an absence blocks |

## Cost

For a sequential job:

- A lost worker stops training until it has restarted, and the steps since the last checkpoint are computed again: on average half of
  `checkpoint.interval_s`. Before, a job of 8 or more workers trained on. A pause beyond the failure timeout costs the same.
- A lost host stops training until it returns or another host has started its workers. If it also ran a server, the job rolls back twice.
- A stop signal or exit code 5 while a worker is missing saves no further checkpoint.
- A batch that always crashes its worker ends the job. Before, it was skipped.
- A `load_batch` loop that ends with `break` needs every worker at its end, since an absent one would return beyond the `break`. If one
  stays away, the job exits with 5, where it used to finish. `stop_job` and `job.step_count` do not need it.
- The job does not start without all of its workers.

## The report counted recomputed skips

The seeded test found a report of 4 skipped batches for a model that lacked 1: absences and substitutions counted also in
steps that a rollback had undone. The summary now records their steps, and the report omits those.

## Tests

`tests/training/test_random_faults.py` compares the export of a drawn loop under a drawn fault with that of the same job without
the fault. Seeds 4000 to 4299 all pass on 24e0463. `tests/simulation/test_sequential_steps.py` covers lost leaders, and a first change of state during an absence.
