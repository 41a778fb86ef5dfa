# Exports of a running job were unmarked, or later passed for the newest checkpoint

**Found by** an independent model tester of the operator's tools.

**Symptom.** An export below the threshold started a job. After an interrupted export, a later one wrote step 1859
although 2258 was saved.

**Cause.** The download omitted the run's record, and its leftover directory looked like a collected checkpoint.

**Fix.** The export uses the record that the coordinator sends, and the search for stores omits temporary downloads.

**Cost.** None.

**Test.** The tests of exports in tests/launcher/test_result_checks.py.
