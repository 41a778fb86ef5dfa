# A restore accepted what it had not verified

**Found by** independent model testers of data loading and of the client. The tests are in `tests/training/test_verified_restores.py` unless a row names another file.

| How it showed | Cause | Fix |
|---|---|---|
| A map-style dataset over a stream repeated 140 of 300 items; reordered files were accepted; loader processes had other random numbers after batch 2,000 | The replay skipped indices, and compared only the first batch | It loads and compares every trained batch of the epoch |
| Negated labels were accepted | The digest omitted floats, which CPUs round differently | It has a pseudorandomly weighted sum of each field, compared within 1e-5 of the field's norm |
| A field that changed on every load was taken for an augmentation | Two loads of one batch decided | Earlier epochs are replayed first. A field is then ignored only if two whole replays differ in exactly the changed fields |
| A stream started again after 64 loops | A position without a history was accepted between two epochs | The history holds 4,096 passes. Beyond it, the last pass must start with the same batch |
| Two persistent loaders could not resume, and a stream beside another loader started again | Only the position's loader was compared | With several loaders, each earlier pass's first batch is compared, and each loader's twice |
| `islice` of a shared iterator counted from 0 | Only one loop per iterator was recorded | Each loop's count is saved and passed again |
| An object that entered `state` later became a dict | Its state_dict was assigned to the entry | It waits for the object, which one skipped iteration may build. Otherwise the error names it |
| An edited script's `load_batch` could return anything (`test_refused_position.py`) | An edit was taken for the intent to change the data | Only another worker count omits the comparison, which covers every repeatable field |
| An order that was drawn after a skipped validation differed, or was refused | The validation had drawn from the same generator | A CRC of the states at each loop shows that. The script runs again from the states at the validation's last metric call or DataLoader. If the CRC still differs, the previous pass's first batch is binding |
| The code after `trainer.step()` was omitted, saw a recomputed loss, or failed on `batch.pop` (`test_interrupted_iteration.py`) | The repeated iteration started from the state after it, with one batch object | It starts from the earlier `state` and random states, with copies, and the loss gets its saved value. |
| The code after a counting loop that ended with `break` and one more `trainer.step()` was omitted (`test_exact_restores.py`) | The `break` left the restored position's skipped batch with `is_skipping` set | Closing the position's loop ends the skipping |
| A Hugging Face stream could not resume after epoch 0 (`test_stateful_sources.py`) | Loading the state from between two passes set the earlier epoch | That call of `set_epoch` is dropped |
| A loss module or a tuple that the loop had replaced gave no warning (`test_script_variables.py`) | Such values had no description to compare | They have one |

Loading everything would make persistent processes reload all earlier epochs for their random streams. Each batch of a map-style loader therefore carries its process's
generator states, and a restore starts from those of the last complete pass.

**Failed attempts.** Refusing every repeatable difference ended each restore of a dataset that reads `state`, as a reviewing model found. The first batch is now also loaded
with the initial `state` and step, and the fields that change are ignored. A changed field beside an unchanged one cannot be told from a curriculum in a global variable, so it gets a warning, not a refusal.
A repeated iteration that did not reach `trainer.step()` was refused, which ended every preempted script with `if trainer.is_skipping: continue`. It gets a warning.

**Rejected.** Comparing the last batch as well as the first is still a sample, and cannot restore a process's random stream.
Replaying all earlier epochs at every restore is exact for any hidden state, but reads the data once per finished epoch.

**Cost.** A restore loads the trained part of the epoch, and twice with an unseeded augmentation; without loader processes, such a dataset replays all epochs.
A map-style loader's batches are digested like a stream's. `state` is copied once more per step.
With 256 x 84 values per batch and a generator that the dataset shares with the script, the Trainer's CPU time without a network rose from 1.1 to 2.0 ms per step (three runs each, on a loaded machine).

**Not fixed.** Skipped code that draws after its last metric call or DataLoader cannot be made up for, so that resume is refused (`test_exact_restores.py`). A result of the model other than the step's loss
is recomputed in a repeated iteration, since the earlier weights are gone. Variables outside `state` that no assignment in the loop names are neither restored nor reported:
finding them needs more analysis of the script, which has failed twice. For `load_batch`, stateful sources and the warning, see [changed-batches.md](changed-batches.md).
