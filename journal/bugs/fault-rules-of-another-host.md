# `ltps faults` neither showed nor cleared another host's rules

**Found by** an independent model tester of the operator's tools.

**Symptom.** On the other coordinator's host, it printed "no fault rules" while rules were in force, and only the first `--clear` had an effect.

**Cause.** The command reads and writes a local file. The launcher distributed changes of its text, but never wrote the rules that it had received.

**Fix.** A coordinator's launcher writes those to the file.

**Cost.** Of two commands that run on different hosts within the 2 s of the distribution, one still wins.

**Tests.** tests/recovery/test_standby_commands.py.
