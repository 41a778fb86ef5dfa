# `--restart` deleted too early, and too much

**Found by** an independent model tester of the operator's tools.

**Symptom.** It erased a run and then exited with 2 for a misspelled warm start, removed a user's `logs/`, lost the logs
of a job that it only rejoined, and gave the old best score to the new run. On a joining host, it ended the job unsaved.

**Cause.** The launcher cleared its directory by name before it started, the grant erased the stores before the warm
start was read, and the old record's best checkpoint was announced in between.

**Fix.** The coordinator matches the warm start to the model before the grant. A launcher clears its directory when the
new run is announced, and starts its monitor only then. It removes only files whose name or header shows that ltps wrote
them. A joining host with `--restart` is refused alone.

**Cost.** A restart reads its warm start twice. Still open: the run is discarded before the script asks for its first
batch. Keeping it longer needs stores that hold two runs, which was not attempted.

**Test.** tests/launcher/test_unaccepted_launches.py.
