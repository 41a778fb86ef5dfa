# A resume from the collected checkpoint forgot the best one

**Found by** an independent model tester of the operator's tools.

**Symptom.** With empty stores and metadata, a job missed its threshold although `best` had passed it.

**Cause.** Only the inputs and the ending were taken from the copy of the run's record.

**Fix.** The whole record is restored, and for release 0.2 the best checkpoint is read from its directory.

**Cost.** None.

**Test.** `test_resume_from_the_collected_checkpoint_alone_keeps_the_best` in tests/launcher/test_gate.py.
