# Long `job.arguments` kept scripts from executing programs

**Found by** an independent model tester of stress cases.

**Symptom.** With 2,560 file names as arguments, every `exec` failed with E2BIG.

**Cause.** Spawned loader processes inherit the configuration in one environment variable, which Linux limits to 128
KiB.

**Fix.** It is divided among several. Only the limit on all arguments and variables together remains, usually 2 MiB.

**Cost.** None.

**Test.** `test_script_with_150_kib_of_arguments_can_execute_a_program` in tests/launcher/test_environments.py.
