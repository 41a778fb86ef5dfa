# A partition whose data had ended was reported as skipped

**Found by** an independent model tester of the promises. The model was exact, but the verdict `warning` failed the gate.

**Causes.** An absence counted as skipped batches also past the partition's end. A substitute that found no batch trained its own, but logged the other partition.

**Fix.** Workers log `batch_missing` for each StopIteration of `load_batch`. The report charges such a substitute's step to its own partition, and
subtracts from absences the steps without a batch, and those after the worker's `data_ended`.

**Failed attempt.** Trusting every `batch_missing` hid 53 of 59 skipped batches when the substitute's host lacked the data. They now count only after
the partition's last trained step, and if a substitute has trained a batch of it.

**An end within the absence.** Only the substitutes' turns showed it: `FAULT_SEEDS=3052` reported 3 skipped batches for 2, and a model tester of the checks saw 93 for 1.
Now a substitute or a returning worker that gets StopIteration searches backward for the last batch, and logs `partition_ended`. A host that finds no batch at all logs no end.

**An end at a substitution.** An independent model tester of the counts saw 2 skipped batches for 1: a worker substituted in the first step that its own partition lacked, which counted as a displaced batch.
A worker that has substituted now searches for its own end too, and the report subtracts the substitutions from that end on. A worker that never loads a step past its end, as when `job.step_count` comes first, still counts it.

**Cost.** A logarithmic number of `load_batch` calls, once per partition and process.

**What remains.** If the job ends before a substitute or the worker itself has loaded a step past the end, the rest of the absence counts as skipped. Batches were skipped in that case anyway.
A worker that returns with no step left does not enter its loop; a search there was rejected without a run: it would load the skipped batches, so one that had killed the worker would fail a trained job. tests/known_issues/test_batch_counts.py.

A model tester of the counts found a false finding beside exact counts: a worker that returned after its partition's end gave "the logs lack up to 71.7% of the steps of worker:1, whose host or log disk failed".
missing_logs.py expected steps up to the job's end from a successor that had pushed nothing. It now expects none after a generation's `data_ended`.

**Test.** tests/analysis/test_ended_partitions.py.
