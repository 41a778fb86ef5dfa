# Telling a new run from a resumed one

A second night exported the first night's model with exit code 0, in two ways: with the same output
directory, and with a new one but the same `--data-directory`.

| Option for changed inputs in the same output directory | Result |
|---|---|
| Start again at step 0 | Rejected: raising an epoch count or changing a batch size through `job.arguments` would discard a night |
| Always refuse | Rejected for the same resumes, and for a corrected script |
| Fail if nothing is left to train; refuse at once if the change would be ignored (another initial state) or the model was delivered at `job.stop_time` | Chosen |

Changed data files cannot be detected. Comparing the modification times of paths
in the arguments was considered, but scripts also name their output paths there. Failing every launch
that trains nothing would fail a scheduler's restart between the last checkpoint and the export. So each
saved step yields exit code 0 once: a further launch that trains nothing fails.

| Option for a shared data directory | Result |
|---|---|
| A run id that the coordinator distributes | Not built: it is lost with the coordinator's disk, which must cost nothing, and servers would wait for it before opening their stores |
| The output directory's path inside each host directory | Breaks copying host directories to other machines |
| That path beside them, in `owners/` | Chosen. Directories with the same history id count as one run |

A host whose own output directory never changes still offers the old stores. The coordinator's launcher
fails if it then trains nothing and has no logs of the restored step. If the old run was unfinished, it
is resumed. etcd records each coordinator's output directory, and drops the state when one changes.

## Signals and loader processes

Slurm signals every process of a job, so a separate process group does not protect loader processes,
and PyTorch replaces their SIGTERM handler. Blocking the signal alone would make `terminate()` hang.
A thread therefore receives it with `sigwaitinfo` and obeys only the parent. Raising it again from that
thread failed at first: PyTorch's handler saw the wrong sender and reported a killed loader at exit.
