# Without any fault, a script read other batches than in PyTorch

**Found by** independent model testers of data loading, of the Trainer and of other environments. The tests are in `tests/training/test_source_reads.py`.

| How it showed | Cause | Fix |
|---|---|---|
| 40 of 240 batches of a continuing stream were never trained, and 90 with `get_ids`; a curriculum was one batch late | Every source without a `state_dict` was assumed to be indifferent to early and unused reads | Only sequences, functions and DataLoaders with processes are read ahead, since no code of the script then runs early in its own process |
| A stream that shared a generator with dropout had other numbers after 256 batches | A logged state took 5 kB, so the stream was moved to a private generator | A state is logged as the number of Mersenne Twister key updates since the replay's state, in compressed blocks |
| A second dataset saw the epochs 1, 1, 2; a script that only mentioned `set_epoch` got no call, and from Python 3.12 on also within a comprehension | A call before the first loop was guessed from the names in the script's code | The method is wrapped when its class is defined, so every call is seen |
| "Too many open files" with `get_ids` and accumulation | Each tensor from a loader process keeps a descriptor | Batches that are read ahead are copied |
| A batch with a set was overwritten in its reused buffer | `load_batch` was called ahead although the copy had failed | It is not called ahead after such a batch |
| Two open loops shared one source; a caught loader error ended the epoch | Neither was checked | Both are refused when the older iterator is asked for a batch |

**Failed attempt.** The calls were first recorded in an attribute of the object, which broke a `state_dict` built from `vars(self)`. They are now kept by id.

**Rejected.** Keeping the unused batches for the next loop is wrong for every stream that starts again, and cannot tell the two kinds apart.
`__init_subclass__` of `Dataset` and `Sampler` misses plain classes, so `builtins.__build_class__` is wrapped.

**Cost.** `get_ids` cannot prefetch for a DataLoader without processes, a wrapper or a stateful source. Under packet loss, the last step of
such a source without a length is compensated like a step before a `break`, instead of being retransmitted.
Logging a shared generator generates the script's random numbers a second time.

**Not a bug.** A reader program that crashes without a stop signal looks like the end of the data, exactly as in PyTorch: only the dataset has its exit status.
