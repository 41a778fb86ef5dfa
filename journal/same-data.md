# The same data as PyTorch

Release 0.1.0 could train a batch twice, overweight one, or finish without a site, and call the run good.

## A lagging worker

One of 16 DataLoader workers paused once and trained its backlog alone at the end: a fitted mean of 7.5
became 2.7.

| Option | Result |
|---|---|
| Divide by the worker count, keep the backlog | About 7.0 with SGD (calculated). Adam normalizes the divisor away |
| Drop the backlog at the end of the epoch | Needs the length, and always drops the newest records of time-ordered data |
| **Skip the batches of the missed steps at once** | 7.50, largest batch weight 1.00 |

Skipping alone would cost a worker that validates the start of each of its epochs, so the first step of
a loop waits for all workers. A stream that reads slower than the others step never catches up; the loss
limit bounds the share of such workers, and their batches are counted as skipped.

## Rotation

Live workers took consecutive partitions by their rank among the live, so two views of the membership
gave two workers one batch. A fixed rotation of all workers would need no agreement, but gives up data
locality in every healthy step. Now each (partition, step) has one possible substitute, whoever is
absent. That leaves the race with the partition's own worker, which the coordinator orders: substitution
starts after the last step that the evicted process can have trained, and its successor is admitted once
the shards have passed every step for which a substitute was chosen.

A rejoining worker counts as a reader only from its first push, because replaying a stream can take long.
At first it also counted between its admission and its first step, which the others must reach for it. One
that died in between left 1 of 2 partitions unread for 14 steps, until its eviction. Making the hops wait
for it would apply the limit to each site and relay, and stall large jobs for one slow replay. Instead it
reports its first step, and the others train only the steps before it. Letting them start that step too
would overlap one computation, but lose one more batch if it dies.

## A coordinator that fails during the wait

Two mechanisms make training wait: hops wait for a silent worker under the loss limit, and after its eviction
the workers wait on the coordinator's order. One seed in 17,900 showed a gap between them. Asking what happens
if the coordinator stops after each of its messages found the others:

| Gap | Change |
|---|---|
| Servers got the eviction, and workers did not get the order to wait | The eviction is withheld until every reader has acknowledged that order |
| One site's server got the eviction, and another's did not get the count of unread partitions that came with it, so each site used the whole limit (`1408442 --restarts`) | All servers acknowledge the count first, which costs one round trip. An assignment without changes cannot carry it: from a new leader, that cancels handovers which another server may have committed |
| Servers stopped counting a partition once its substitution was decided, although the order reached no worker: 22 steps lacked 3 of 6 partitions (`1411579 --restarts --relays`) | It counts until the readers have acknowledged the order, except as many as a step may omit. Waiting for all let one paused reader of 9 stop training for 5 s |
| A further eviction needed no wait because of earlier substitutions, which had reached no worker (`1601377 --restarts --relays`) | It is withheld until they are acknowledged |
| The early count made a lost worker both unread and absent, so 1 of 8 stopped training for the 4 s without a leader. No seed failed, since `ltps verify` excuses any miss near a worker's death | The count comes with the lost workers' names, and a hop subtracts those that it counts as absent. Subtracting a count per site ignored a worker that was lost before its first push |
| A relay dropped an exited worker after three failure timeouts | Only an assignment or a server removes it |
| Substitution ended, and the returning worker was not admitted yet | The others train only up to the step that its admission needs |
| A new leader ended the wait before the rejoining worker had reported to it | It keeps its predecessor's order while the unknown workers could exceed the limit |
| A new leader ended the substitutions at once, but a paused worker kept it from counting the unread partitions for the servers (`714095 --restarts`) | Its predecessor's substitutions continue until the servers have acknowledged that count |
| A worker counted as a reader once it pushed, although the push reached no server | It counts once every hop has answered `Establish`; a relay asks its own hops first |
| The others trained up to an estimate of a rejoining worker's first step, which then moved further | They train only up to reported first steps |
| A rejoining worker skipped its first step, and used its permission for the next, which needed a worker that was not admitted yet (`1021169 --relays --handovers`) | The permission covers one step, and a worker checks the order to wait again after a skip |
| Each restart before the first push skipped another `staleness_bound + 1` batches | A hop fences steps only for a worker that it has waited for |

Rejected without building them: a lease on the permission to train stalls the job whenever the coordinator is
lost. Counting readers at the shards needs the scope, the substitutions and the finished partitions at every
hop and across handovers, and a shard that refuses a step also blocks checkpoints and the empty steps before
a rejoin. It would close the last gap, though: without a coordinator, the evicted and the newly lost workers can
each reach the limit.

Random faults rarely hit these windows. With faults aimed at each phase of a restart and steps of 10-30 ms, 3 of
100 seeds failed before the changes and none of 500 after them. That generator became `--restarts`.

[rejoin-fence.md](rejoin-fence.md) closes that gap, and replaces the fence of `staleness_bound + 1` steps.

Open (`1105004 --restarts`): a late message makes the shard request its open step from all aggregators. One without workers closes that step
during a wait for readers, so its site's returning worker starts one step later, and the others train the step without its partition.
The request also applies the late gradients at the end of a job, so it cannot simply be dropped.

## Random state

The loader and the script share the global generators, so any reordering of reads changes both. Seeding
the loader separately, as 0.1.0 did, gave all workers the same batches from a `WeightedRandomSampler`.
Reads now happen when PyTorch's would, and ahead only while the two draw from different generators.

A replay lacks the script's draws between reads. Storing their number would need a search in the Mersenne
Twister's sequence. Storing each state costs 5 kB a batch, 360 MB for a night's epoch of one worker. The
log of states is therefore bounded, and the source then moves to a private stream.

The comparison with plain PyTorch found four faults in the first version:

- After a resume, a dataset that shuffles once per file was read ahead, since it had not drawn yet.
- Loading the state of torchdata's loader after a `break` continued the pass that PyTorch restarts.
- New persistent processes drew a seed before the sampler's, which changed the order of the epoch.
- Worker 0 restored the state that it had joined with, and lost what the script had set since.

## Loops that count

`enumerate` restarts at 0 after a resume, so `if index == 50: break` trained extra batches. Yielding the
consumed batches again handles any counter, but repeats hours of forward and backward passes. Writing to
the counter's memory depends on CPython's layout. Instead, the iterator finds its standard wrappers with
`gc.get_referrers` and passes placeholders through them. That cannot see a counter variable, or pass
through a running generator. Since `enumerate(tqdm(...))` is common, its index is written to memory after
all, once a read at that address has matched `__reduce__`. An unknown generator may group or filter
batches, so an index outside one is left alone.

## Saving without the script

A checkpoint at version `t` needs each worker's state from before step `t`, which the forward pass has
changed by the time anyone asks. So the Trainer copies the state before and after each step, and encodes
a copy only on demand.

With 21 parameters and no network, the Trainer takes 0.5 ms of CPU time per step with a function, and
1.1 ms with a DataLoader. About 0.4 ms of the latter are the two copies; comparing generator states is
most of the rest.

## What the early count still costs

Longest step in the simulator, before and after servers had to acknowledge the count of unread partitions:

| Faults | Before | After |
|---|---|---|
| 1 of 8 workers is killed 40-60 ms after it rejoins, and the leader pauses for 3 s at that eviction | 0.04 s | 3.04 s |
| At `loss_limit = 0.5`, 2 of 5 workers pause for 3 s and a third is killed | 0.21 s | 3.02 s |
