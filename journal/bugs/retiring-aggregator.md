# A retiring aggregator closed a stage without its site

**Found by** an independent model tester of the core.

**Symptom.** During a drain, an Adam step was applied without any dense gradient of one site, whose slow worker took 8 s to send it.
The logged missing fraction was 0, and the verdict `good`.

**Cause.** Evictions did not reach a retiring aggregator, so it ended its open stage after one failure timeout, without any message.

**Fix.** It now learns of evictions, and its last stages close by the ordinary rule. The timeout is deleted.

**Cost.** A drain takes as long as the open step.

**Test.** tests/exchange/test_interrupted_stages.py
