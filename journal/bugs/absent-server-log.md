# An absent server log was taken for a violation

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job resumes in a new output directory with one replaced host. `ltps verify` reports that the earlier launch acknowledged replicas before the lost store held them, and the verdict is `failed`. The model is right.

**Cause.** The check takes any complete log with a server's name for that server's log of every generation.

**Fix.** A replica in a store that no log names is unconfirmed, not a violation, if a server's log is provably absent: no log of a shard's server shows that generation,
or more hosts have joined under a server's name than it has logs. Closed steps alone would not prove it, since a server may close none, so its restores and handovers count too.

**Cost.** None. A store that any log names is checked as before.

**Test.** tests/analysis/test_absent_server_logs.py.

**The same for promise 1**, found by an independent model tester of the operator's tools. Without the log of a generation's coordinator, nothing named its servers, so the chunks of an absent server's log counted as lost.
The totals of such a generation are now reported as not comparable. The same file has its test.
