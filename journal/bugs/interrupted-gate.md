# `run_night.sh` never linked a night whose gate was interrupted

**Found by** an independent model tester of the operator's tools.

**Symptom.** The rerun exited with 2. Separately, a `nights/current` that a copy had turned into a directory trained the
night from scratch.

**Cause.** The script always launched the finished night again, and took anything but a link for the first night.

**Fix.** A marker file exists from the end of the training until the gate has decided, and anything but a link is
refused.

**Rejected and failed attempts.** Linking any night that passes the gate would relink one whose predecessor was trained
again.

**Cost.** None.

**Test.** `test_night_whose_gate_was_interrupted_is_linked_by_the_same_command` in
tests/launcher/test_result_checks.py.
