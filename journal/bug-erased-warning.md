# A further launch erased the warning of a changed training

**Found by** an independent model tester of the operator's tools.

**Symptom.** A restore omitted the code after `trainer.step()` once, and the verdict was a warning. After one more preemption it was `good`, and the gate passed a weight of 200 instead of 110.

**Cause.** Each launch cleared the summary's notices, but a restore's notice is emitted only once.

**Fix.** A notice that names harm to the model stays for the rest of the run. Only the one about a scheduler that counts epochs is cleared, since every launch computes it again.

**Cost.** The warning also stays if the launch that logged it saved no step.

**Test.** `test_verdict_keeps_the_omitted_iteration_of_an_earlier_launch` in tests/training/test_interrupted_iteration.py.
