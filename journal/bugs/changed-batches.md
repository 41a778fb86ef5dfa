# A resume accepted changed batches

**Found by** independent model testers of data loading, and by a model that compared moved tests with their originals.
The tests are in `tests/training/test_changed_batches.py` and `test_verified_restores.py`.
A sample has since replaced the replay of all batches, and closed the open cases other than the changed list (bounded-restore.md).

| How it showed | Cause | Fix |
|---|---|---|
| With two samples swapped, a resume trained one twice and the other never | A `load_batch` function and a stateful source were compared in one batch | A worker logs each call and digests its batch. The first restore of a launch replays all of them, or a stateful source's epoch |
| Negated labels beside unchanged ids gave a warning and exit code 0 | They could not be told from a curriculum | A changed field is refused unless a replay with other random numbers, the initial `state` or the script's attributes changes it too |
| A dataset's `level`, which the loop set, was stale in the first batch after a restore | Only the fact of the change was saved | The position holds the scalars that only the script has set. One that a read has changed may describe a cache, and is left alone |
| A temporary path or a process id gave that warning, or failed a stream's rollback | Every field counted as data | The digest also has file names, and knows which fields vary |

**Rejected.** Replaying everything at each restore would make a rollback late in a night as slow as loading the night's data. Within a launch the user changes no input.
Ignoring all strings would accept other text. Ignoring a constant number across launches would accept labels that were all 1 and are now all 0.
Refusing every difference in a stateful source's replay would refuse a `state_dict` that the script edits, which restores exactly although no replay can.

**Cost.** A resume loads the trained batches again, twice if a field is random. Every batch of a function is digested.
A curriculum in a global variable, or one that loader processes read, now ends a restore with exit code 2. So does a number that is constant within a launch but not across launches.

**Found while fixing it.** A pipeline of `torchdata.nodes` resumed only where the number of attempts happened to equal its epoch, and repeated an epoch's order after some positions.
Its nodes now count as components, so their generators are restored, and a state from between two passes is applied at once (`test_stateful_sources.py`).

**Open**, found by a model that audited the tests. In three cases, a resume with two swapped samples still trains one twice and the other never, and exits with 0. A lost worker of a stateless job takes its digest
since the last checkpoint with it. A stateful source is compared in its last batch only if the script has edited its state, or if its replay raises; refusing those would refuse unchanged data too.

**Failed attempt.** A rejoining worker reloaded and digested its batches since the checkpoint. That refused the swapped samples, but the other worker of a stateless job then paused for 10.5 s
after 100 steps of 0.1 s each, and would pause for up to `checkpoint.interval_s` after every lost worker. It was undone.
A source whose replay raises cannot show its earlier batches at all. An edited state would need a log of the edits, which is another checkpoint format.

## Results in the batches of a list

**Found by** an independent model tester of the client. After `batch["z"] = model(batch["x"])` in a loop over a list of dicts, a rollback exited with 2. Release 0.3 accepted such a float field if its key sorted last.

**Cause.** The replay digests the same dicts, which the loop has changed since.

**Failed attempt.** The digest of a list's dict omitted tensors with a `grad_fn`. That fixed this script, but a model tester of the fix showed that a loop which detached a precomputed output
was then refused (`detached_batches` in tests/training/test_epoch_decisions.py). Remembering the omitted keys still failed with a new list in each epoch, so it was undone.

**Open.** A stored result, or an edit such as `clamp_()`, cannot be told from changed data, and is refused (tests/known_issues/test_refused_restores.py).

## Unseeded augmentations

**Open**, found by an independent model tester of the client. A field counts as random only if two replays differ. Loader processes fork the same state of an unseeded generator that is no attribute of a component,
and a field that is random in 2% of the samples agreed by chance once, which release 0.3 had not compared. Both resumes exit with 2. No fix was tried, since accepting the field would accept changed labels again.

