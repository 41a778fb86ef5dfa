# A partition whose data had ended was reported as skipped

**Found by** an independent model tester of the promises. The model was exact, but the verdict `warning` failed the gate.

**Causes.** An absence counted as skipped batches also past the partition's end. A substitute that found no batch trained its own, but logged the other partition.

**Fix.** Workers log `batch_missing` for each StopIteration of `load_batch`. The report charges such a substitute's step to its own partition, and
subtracts from absences the steps without a batch, and those after the worker's `data_ended`.

**Failed attempt.** Trusting every `batch_missing` hid 53 of 59 skipped batches when the substitute's host lacked the data. They now count only after
the partition's last trained step, and if a substitute has trained a batch of it.

**What remains.** A worker that is lost before its end leaves that end known only from the substitutes' turns, so the count can be high by about one rotation;
without substitutes, by the rest of the absence. Batches were skipped in that case anyway.

**Test.** tests/analysis/test_ended_partitions.py.
