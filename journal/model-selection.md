# Model selection

## Stopping

Ending the job as a signal does would kill the scripts in the middle of a step. `stop_job` instead makes
each worker behave as if its data had ended, so the final checkpoint, the export and the code after the
loops work unchanged. A worker that had already started the next step completes it.

## Averaging

A barrier over all workers deadlocks here: a lagging worker can skip the step in which the others call,
and a worker with a longer partition needs a step to close before it gets there. A worker's event loop
therefore declines once it has pushed that step, finished, or paused for missing readers. The coordinator
keeps nothing that a successor needs, since workers repeat their offers.

## The best checkpoint

Pinning a checkpoint in the stores would add a second root to retention, repair and recovery. A copy in
the output directory needs none of that, costs only hard links on one host, and is already a valid
`job.initial_checkpoint`. Workers wait in `average_metrics` until an improved version is copied: otherwise
training would move on, and the kept parameters would not be the validated ones.
