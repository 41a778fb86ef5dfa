# `--restart` deleted too early, and too much

**Found by** an independent model tester of the operator's tools.

**Symptom.** It erased a run and then exited with 2 for a misspelled warm start, removed a user's `logs/`, lost the logs
of a job that it only rejoined, and gave the old best score to the new run. On a joining host, it ended the job unsaved.

**Cause.** The launcher cleared its directory by name before it started, the grant erased the stores before the warm
start was read, and the old record's best checkpoint was announced in between.

**Fix.** The coordinator matches the warm start to the model before the grant. The new run is tentative until its first
step: servers hold its grant in memory, and its logs are removed if it never trains. A launcher clears its directory
after that step, and starts its monitor only then. It removes only files whose name or header shows that ltps wrote
them. A joining host with `--restart` is refused alone.

**Rejected and failed attempts.** The first fix discarded the run at the grant. A second model tester then lost it to an
empty loader, and to a warm start with NaN, which only the servers detect.

**Cost.** A restart reads its warm start twice. A restart that fails leaves the earlier run with empty metadata. A best
checkpoint of step 0 discards the run too.

**Test.** tests/launcher/test_unaccepted_launches.py.
