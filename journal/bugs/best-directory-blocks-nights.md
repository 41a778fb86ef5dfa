# A damaged or incomplete `best`, or an interrupted gate, blocked later nights

**Found by** an independent model tester of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| One corrupt file in `best` failed every later night | `best` links one replica, and was searched alone | Parts also come from the stores beside it |
| After a kill during the collection and the loss of the data directories, every launch failed at its end | The newest checkpoint was collected first, and the next launch deleted the best one's download | The best comes first, and its download is reused |
| If the coordinator's host could not write the model, the others exited with 0 | All got the result before that write | They get it afterwards |
| After a power loss or a full disk, `run_night.sh` never linked a good night | Its marker for an outstanding gate was not durable, and `--check` failed on the HTML file | A finished night is gated if its model is newer than the link. `--check` only warns about that file |
| A retry of a night that was preempted in its gate replaced a later night | That marker did not say which night was current, nor did the first fix's | The same comparison |
| A resume exited with 2 if another standby led | The warm start's absolute path was compared | Another path is accepted if the run and the step, or the content, are equal |

**Cost.** Hosts without a coordinator exit after the model is written. A best checkpoint of which every copy is lost still fails its job.

**Tests.** The last two in tests/launcher/test_result_checks.py, the last in tests/launcher/test_reruns.py, and `test_resume_may_name_another_copy_of_the_warm_start` in tests/recovery/test_run_tracker.py.
