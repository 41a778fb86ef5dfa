# The first step of a resume had the rate of epoch 0

**Found by** an independent model tester of the client.

**Symptom.** With a `LambdaLR` that reads `epoch`, and any edit of an option, one step had 100 times its rate.

**Cause.** Loading the edits advances the schedulers to the saved step, in the first skipped epoch. That step's start found nothing left to compute.

**Fix.** It computes the rates again, and keeps the edits.

**Cost.** Such a resume steps its schedulers twice from step 0.

**Test.** tests/training/test_epoch_lambda.py.
