# A standby with its own arguments refused a resume, or ended the job

**Found by** an independent model tester of the operator's tools.

**Symptom.** Each host had its own `job.arguments`. After a preemption, the same commands exited with 2 if the other coordinator led. With `--restart`, a failover ended the running job on all hosts.

**Cause.** The run's inputs have the arguments of one leader, and every later leader compared its own with them.

**Fix.** In a run with several coordinators, a leader's arguments count as unchanged if a worker of the run has had them, which is the rule for any worker's host.
A standby that adopts a running job does not compare them, since `RunAdmission` has done so by coordinator index.

**Rejected.** Recording the arguments by coordinator changes the stored record.

**Cost.** With standbys and a global `data.scope`, a resume no longer notices that the leader has taken the arguments of another host's workers. With another scope, the partitions' binding still refuses that.
A coordinator's host without workers whose arguments neither a worker nor the earlier leader has had still cannot lead a resume without `--resume`, nor could a standby in a run of release 0.3 (open: tests/known_issues/test_coordinator_hosts.py).

**Tests.** tests/recovery/test_standby_commands.py.
