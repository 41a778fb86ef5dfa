# Steps omitted live workers where that harmed the model

**Found by** independent model testers of the documented limits and of the exchange.

**Symptom.** With one of 12 workers 30 ms slower, a dense Adam embedding ended 7-26% worse than in PyTorch, and a momentum
embedding that was unfrozen after step 4 up to 1,141%. With a deadline, SparseAdam ended 2-7% worse. Momentum that a script set later was not
noticed. A worker that held the GIL, was paused or had a slow link to one shard lost batches: 118 of 150 on one shard. Every verdict was `good`.
After several workers restarted, the fastest one closed a step alone.

**Cause.** Omission was allowed unless a detector objected, which exempted Adam, read the options of step 0 and measured one step's density.
A deadline switched off the wait for complete steps and each sender's budget. Hops judged for themselves whether a worker was
silent, passed the staleness bound without it, and did not expect a rejoining worker before its first push.

**Fix.** `can_omit_workers` allows only SGD without momentum and the two Adagrads, by each step's options. Clipping needs complete steps too. No deadline ends
a wait for a worker. A step waits while `Sender.find_oldest_undelivered_step` is at the bound, and expects a rejoining worker from its subscription on.
The detector, the reports of computing workers, the estimate of table rows and the skipping of steps are deleted.

**Failed attempts.** A better detector was not built: a worker cannot see whether it is a parameter's only writer. The first wait ignored the open
step's own message, so a relay's lost chunk could still expire. The second waited for later stages too, without evaluating the rule when they ended, and hung at a staleness bound of 0.

**Cost.** With Adam, momentum, RMSprop or clipping, the slowest worker sets the pace, also beyond the deadline. In any model, a paused or dead worker stops training from the
bound until its eviction, which needs a leader, and a rejoining worker's first step delays all others. In the simulator, with 24 workers that are each 60 ms late in 2% of
139 ms steps, the mean step is 161 ms instead of 147. At 10% independent loss it is 145 instead of 144. On real processes, a model reviewer saw 7 of 250 Adam steps
miss a 300 ms deadline when one uplink failed for 0.3 s in every 3 s, and 10 SGD steps when one worker was late in every tenth. Neither had a miss before.

**Left.** With a deadline, a chunk whose retransmission misses the timer still joins the next step. A late gradient gets that step's learning rate.

**Tests.** `test_step_waits_for_the_only_writer_of_a_row_despite_a_deadline` in tests/exchange/test_step_description.py;
`test_paused_process_loses_no_batch`, `test_delayed_link_to_one_shard_loses_no_batch` and `test_step_closes_once_a_later_stage_has_its_retransmission` in tests/exchange/test_late_workers.py;
`test_step_after_a_restart_of_all_workers_keeps_the_loss_limit` in tests/exchange/test_loss_accounting.py.

An outage as long as the deadline cannot meet it unless the step omits that worker. A server cannot tell the outage from a pause, and omitting
one worker in a tenth of the steps is the harm above, so the wait stays, with an expected-to-fail test.
