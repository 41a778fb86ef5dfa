# The oldest allowed msgspec crashed jobs with tables

**Found by** an independent model tester of supported environments.

**Symptom.** With msgspec 0.18.6 or 0.19.0, the first row reply crashed its receiver.

**Cause.** Those releases decode a memoryview field with the whole message's length.

**Fix.** The lower bound is 0.20, since the dependency is at fault.

**Cost.** pip upgrades msgspec.

**Test.** `test_msgspec_that_decodes_a_memoryview_with_a_wrong_length_is_excluded` in
tests/launcher/test_environments.py. It checks only the declared range.
