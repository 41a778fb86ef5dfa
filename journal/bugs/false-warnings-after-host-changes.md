# Good nights got warnings after a change of hosts

**Found by** an independent model tester of all promises. In each case the model was exact, and the first two fail the gate.

| Symptom | Cause |
|---|---|
| A standby's site was cut off at the last step. Every host reported that the last run had trained nothing | A standby took the lease after the confirmation and confirmed again, which the summary counts as a second launch |
| At uniform 3% loss, the report named a link after workers had changed hosts | The share of a link's traffic that crosses the network is computed from each node's last host, for all steps |
| A worker substituted for another at the step at which its own partition ended, and one batch too many counted as skipped | The substitution counted as a displaced batch |

**Fix.** A confirmation by a leader that did not end the job is no further launch, if it repeats the previous exit code and no other leader started in between.
The summary keeps when each node joined from each host, and the network shares use the host of each step bucket. The third is fixed with [the skips past a partition's end](skips-past-a-partitions-end.md).

**Cost.** A step's host is found by wall clock, so a clock offset shifts the change by as much.

**Tests.** tests/analysis/test_false_warnings.py has the first two, on synthetic logs. tests/analysis/test_ended_partitions.py has the third.
