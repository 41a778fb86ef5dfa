# An absent server log is taken for a violation (open)

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job resumes in a new output directory with one replaced host. `ltps verify` reports that the earlier launch acknowledged replicas before the lost store held them, and the verdict is `failed`. The model is right.

**Cause.** The check takes any complete log with a server's name for that server's log of every generation.

**No fix was tried.** A log names a generation only through its steps, so matching by generation would also excuse a real violation of a server that closed none. That needs the store id at the start of each log.

**Test.** tests/known_issues/test_absent_server_logs.py.
