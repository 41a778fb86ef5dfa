# Launches that nothing can tell apart

In each of these cases, a launch that must be refused or delayed shows ltps the same inputs as one that must run at once.

## A host of another night that has never met a coordinator

Such a host has only its command line and its files. Its script, the script's modules, the seed, the step count and the `[sync]` settings are compared with the job's, so it
cannot run other code. It is refused if its arguments and its directory both differ, or if its directory holds a run, there or on the coordinator's host. What remains is
equal arguments and an empty directory of another name. The model is then wrong only if the script selects its data by something else, such as an environment variable.

`--output-directory nights/1` beside a coordinator in `nights/2` must be refused, and `hosts/1` beside `hosts/2` is valid, and is required for standbys on one machine. The two differ
only in a word that the user chose.

| Option | Result |
|---|---|
| Require one `--output-directory` on all hosts | Tried: the expected failure passes. Undone, since released programs with per-host paths would stop, and a wrapper that does `cd nights/1` would still pass |
| Compare the environment or the data | Rejected: both differ between the hosts of one run |
| Compare start times | Rejected: hosts start in any order, and a scheduler can start the stale one last |
| A run name in the job file | Not built: the night in `job.arguments`, or a secret per night, has that effect already |

Its expected failure is in tests/known_issues/test_unchecked_result.py.

## Servers beyond `cluster.server_count`, after the loss of every record of them

The first host has all expected servers and an empty disk, and the others have not started. That is exactly a first launch, and the other hosts can be late by any time. Only
a wait in every first launch would find them. Their stores are not changed: they are refused as another run's, and the new run trains the same model from step 0.

A [witness in the first host's memory](bugs/additional-servers.md) covers a lost disk, but a rebooted or replaced machine has none.
The expected failure is in tests/known_issues/test_unawaited_servers.py.

## A shorter wait for a missing store

Hosts 1 and 2 of three, both current, have the same stores as hosts 1 and 3 after host 1's volume was reverted to a snapshot from before host 3 left: a majority with one record and one manifest.
The second pair would resume below the saved step. No content of the disks tells them apart. The hosts' [memory](bugs/resume-below-the-saved-step.md) does, so the wait stays only after a reboot.

## Exports count stores, not hosts

A saved manifest is on two hosts, so one store of four on the surviving host has it. But a majority on the other host can replace that store by a new host's, and go on without it.
Half of the stores would have seen that change, so an export needs half of them. A launch may use fewer, because it waits for the others first.
