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

Repeating the offers was not enough. With the coordinator killed during a validation, four workers with
the values 0, 1, 2 and 97 got different means, for two reasons:

- A new leader knew no workers yet, so the first offer was complete. It now waits until it has adopted
  the generation and all of its workers have registered.
- A leader can die after answering only some workers, which then move on and decline. Each worker now
  repeats its latest result, which lists the ids of the offers that it answers (9 bytes per worker).

Numbering the rounds would be smaller, but a restarted worker does not know the current number. Answering in two
phases fails too: a waiting worker cannot be told from one that has been released and offers again at the same step.

A worker that is lost during its validation skips it after its restart, so the mean lacks its values. Only a
rollback of the whole job could repeat it, which one lost worker of 512 does not justify. At first a warning
named it, but the mean of other data could still become the best checkpoint, or pass the threshold. Such a mean now
does neither. Estimating the missing values from that worker's earlier ones was rejected: the gate would pass a
number that nobody measured. The cost is that a job with a lost worker selects nothing until it is replaced.

## The best checkpoint

The first design copied the checkpoint into the output directory, to keep a second root out of retention and
repair. Every host with a server downloaded it while all workers waited for 17-32 s, and a host that was down
at that moment kept an older copy as the best. Now the run's record names it, with its manifest: a new leader
needs the checksums to repair replicas, and the stores report only their four newest manifests.

| Question | Rejected | Chosen |
|---|---|---|
| When may the workers continue? | When it is saved: seconds. At once: the shards would pass the validated version. A snapshot before every averaging: it needs a second way to cancel one | When every shard's server has accepted the announcement: one round trip. With simulated disk tasks of 0.2 s, calls take under 0.1 s and checkpoints over 0.5 s |
| What if the previous checkpoint is still being written? | Replacing it: a job that improves faster than it saves would save nothing | Up to four are pending. A fifth replaces a written one, never the oldest |
| Who remembers a candidate whose leader dies? | The workers: they hold only their latest result, which need not be the best | The servers repeat their acceptance, and the parts that they have written |
| What is in `DIR/best` during the job? | A background copy: 4.8 GB over the training links per improvement, and stale while it runs | Only the score. Readers resolve it through the record |

The record names the best one round trip after its manifest is saved. A power loss in between lost the score, and the
resumed script did not validate again. The manifest now holds the metrics, so every retained one is a candidate.

The evaluation script scores checkpoints that are saved already, so its launcher pins the evaluated one.

Random faults around the validations, in the simulator, found a deadlock that the directed tests had missed: a
handover waits for an announced checkpoint of a later step, announcements waited for handovers, and the workers
waited for the announcement. A better version now cancels the running handovers, which start again afterwards.

## Validation is no stall

A script that validates and one that hangs both push nothing. The signals that were considered:

| Signal | Result |
|---|---|
| CPU time | A busy loop would count as alive. Added later for validations that call no module: 5% of a core in the script's thread counts, but only outside a training step or in `eval()` mode |
| Table lookups | Dense models have none, and cached rows need none |
| Samples of the script's stack | They miss a short forward pass between slow reads |
| A hook on the model | It is copied, pickled and scripted with the model, and misses calls of submodules |
| A global hook that another thread installs after a silence | It could change the hooks while `torch.compile` builds its guards |
| A permanent global hook | Chosen. A module call takes 2.6 instead of 1.0 microseconds, and `torch.compile(fullgraph=True)` still builds one graph |

An endless validation loop looks like a long one, so activity counts for at most 12 stall timeouts in one step.

Workers log their pauses, and the analysis subtracts their overlap from slow steps. Omitting every step near a
pause would have hidden real misses. Logs arrive in any order, so the summary withholds a slow step for 5 s
instead of retracting it from histograms and Prometheus counters.
