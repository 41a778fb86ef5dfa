# Telling a new run from a resumed one

A second night exported the first night's model with exit code 0, in two ways: with the same output
directory, and with a new one but the same `--data-directory`.

## Where the facts are

The first fix kept the inputs and the outcome in `inputs.json` on the coordinator's host. It failed as
soon as that directory and the stores disagreed. After the directory was deleted, a rerun with corrected
arguments continued the bad weights from the other hosts, with exit code 0 and no warning. A second check,
"nothing was trained and there are no logs", caught only runs that had finished.

| Option | Result |
|---|---|
| More checks on the coordinator's host | Rejected: each covers one way to lose or copy that directory |
| In the manifest | Rejected for the outcome and the best checkpoint, which change without a new checkpoint. The parent is there, so that every copy names it |
| A separate replicated register | Not built: it needs its own ordering, commit rule and recovery |
| `RunRecord` inside the generation record | Chosen. A change is a new revision, as a change of the voters is, so it reuses the replication, the metadata copy and the ordering |

Reusing the revisions was not safe as it stood. `python -m tests.recovery.quorum_model checkpoint_count=0
run_change_count=2 leader_count=2` lost a committed change: two leaders wrote the same revision, and the
one on a minority won the tie. Letting a new leader's first revision change nothing was not enough, since
the change that it inherits can be outranked in the same way. As in Raft, a leader now relies on a record,
and prunes by it, only once a revision of its own is committed. That search passes with 681,320 states.

An ending names its checkpoint, so no launch has to clear it, and a refused launch writes nothing.
The coordinator announces an outcome without waiting for its commit. If that write is lost, the run
looks interrupted, and the next launch only exports. `stop_job` is recorded when it is called, with its
step: recording it at the end would let a crash after the last checkpoint train on. The manifest's
`is_final` cannot stand in for it, because a checkpoint for a validation may already exist at that step.
That is why finished jobs were called unfinished.

A failure after the last step is in [job-result.md](job-result.md).

## What a launch may change

| Option for changed inputs | Result |
|---|---|
| Start again at step 0 | Rejected: raising an epoch count through `job.arguments` would discard a night |
| Resume with a warning | The first release's choice. Nobody reads a scheduler's output, and the run is then a mixture of two |
| Refuse, and name `--resume` and `--restart` | Chosen. The exception is a script that is corrected after it raised an exception |

Hosts may have their own `job.arguments`, such as a site's data path, so equality between hosts cannot be required,
and a host has no stable identity to compare by. The record holds the set of the workers' argument digests, and a
resume accepts only members of it. Two hosts that swap their arguments go unnoticed.

Changed data files cannot be detected. Comparing the modification times of paths in the arguments was
considered, but scripts also name their output paths there. Two rules cover most cases. Each checkpoint
yields exit code 0 once. And a run that ended by itself is refused if the coordinator's output directory
has no trace of it, since someone has deleted that directory. An interrupted run is resumed even then,
because a crash or a preemption may cost that disk.

A job without data saves no checkpoint. With one at step 0, a retry found the data exhausted and failed
again after the data had arrived. `job.stop_time` takes effect only once the launch is accepted; a time
in the past would otherwise export whatever run the stores hold.

## `--restart`

| Option | Result |
|---|---|
| Each launcher deletes its own stores | Rejected: two hosts that rejoin a running job with the same command line would delete both replicas, and a host that was down keeps the old run |
| A new generation whose base is the initial values | Rejected: it needs a quorum of the old run, which is missing after exit code 6, and cannot resolve stores of two runs |
| A counter of restarts, of which the highest wins | Rejected: one host with a wrong directory could erase a good run |
| A new run that lists the discarded runs' ids | Chosen. A store erases itself when it learns that its run is listed, however late |

A scheduler that requeues the command line would discard the run at every preemption. Resuming whenever
the interrupted run itself began with `--restart` was rejected: after Ctrl-C and corrected data, the
second `--restart` would silently do nothing. So a restart has an id, which is random unless a Slurm
batch job or `LTPS_RESTART_ID` supplies it, and each id discards once.

The logs must go too, or `ltps verify` sees a resume below a saved step. A host therefore ships the logs
of earlier launches only after the coordinator has announced the run. The coordinator's launcher clears
its directory before it starts, because the monitor reads it at once. A standby that learns of a restart
later executes itself again.

## Outdated copies

One store that left a job early looks complete: it has no trace of later checkpoints. The record's voters
show how many stores exist, so an export or a warm start needs half of them, or a copy that a launcher
collected. A collected copy is renamed as soon as its host sees a newer checkpoint. Deleting it was
rejected, since it is the last resort after the loss of all data directories.

## Shared data directories

| Option | Result |
|---|---|
| A run id that the coordinator distributes | Not built: servers would wait for it before opening their stores |
| The output directory's path inside each host directory | Breaks copying host directories to other machines |
| That path beside them, in `owners/` | Chosen. Directories with the same history id count as one run |

Release 0.1 wrote no owner. A coordinator's host with a new output directory leaves such stores alone.
Another host cannot tell, and offers them; the coordinator then refuses a run that it has no trace of.
etcd records each coordinator's output directory, and drops the state when one changes.

## Signals and loader processes

Slurm signals every process of a job, so a separate process group does not protect loader processes,
and PyTorch replaces their SIGTERM handler. Blocking the signal alone would make `terminate()` hang.
A thread therefore receives it with `sigwaitinfo` and obeys only the parent. Raising it again from that
thread failed at first: PyTorch's handler saw the wrong sender and reported a killed loader at exit.

## Later changes

[bugs/host-of-another-run.md](bugs/host-of-another-run.md), [bugs/stores-of-another-run.md](bugs/stores-of-another-run.md),
[bugs/etcd-value-of-another-run.md](bugs/etcd-value-of-another-run.md) and [bugs/restart-deletes-too-much.md](bugs/restart-deletes-too-much.md)
replace parts of this design.
