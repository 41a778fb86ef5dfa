# A further launch erased the warning of a changed training

**Found by** an independent model tester of the operator's tools.

**Symptom.** A restore omitted the code after `trainer.step()` once, and the verdict was a warning. After one more preemption it was `good`, and the gate passed a weight of 200 instead of 110.

**Cause.** Each launch cleared the summary's notices, but a restore's notice is emitted only once.

**Fix.** A notice that names harm to the model stays for the rest of the run. Only the one about a scheduler that counts epochs is cleared, since every launch computes it again.

**Failed attempt.** The first version also kept the notices of a launch that had saved nothing. A model tester killed such a launch, corrected the script, and got an exact model that never passed the gate.

**Cost.** The warning stays if its launch saved any checkpoint, even an earlier one than the notice.

**Tests.** The two on the omitted iteration's verdict in tests/training/test_interrupted_iteration.py.
