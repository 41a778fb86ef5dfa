# A script that restarted later than the others caused another rollback

**Found by** a model that fixed data positions, as a rare failure of `test_scripts_that_cannot_run_twice_do_not_restart_in_turns`.

**Symptom.** After a rollback, two workers restarted their scripts 150 ms apart. The job took four generations instead of three. The model was right.

**Cause.** The rollback that admits the successors began once every index had a process. A worker that had yet to restart counted as one.

**Fix.** That rollback waits until each remaining script has entered the generation, has finished, or waits for ltps in it. The last case covers a validation
before the first loop, which needs the successors.

**Cost.** None: the generation could not have been confirmed before the slowest script had followed it.

**Test.** `test_script_that_restarts_late_causes_no_further_rollback` in tests/training/test_epoch_loop.py.

**A regression.** A model tester of the rollbacks showed that a script which hung before its restart was never evicted: the waiting successors were no members of the generation, so nobody seemed to wait for it.
They count as waiting now, and their partitions' absence timers stop; without the latter, the job still failed at the moment of the eviction. Test: `test_script_that_hangs_before_its_restart_is_evicted`.

**All scripts of a relay.** Their successors were lost with "its relay has exited", which cost another restart and rollback. The logs of the test suite showed two causes that the first analysis had missed:

- A relay delivers its last messages for up to 0.3 s, and accepted workers meanwhile. It now leaves them to its successor. Test: `test_worker_waits_for_the_successor_of_a_relay_that_is_exiting`.
- The new relay's worker could register before the exits of the old relay's workers were reported, so a rollback admitted those. The launcher now starts the relay after the exits of the connected workers
  that have made no step. Cost: up to one failure timeout if such a worker is paused. Test: tests/launcher/test_supervisor.py.

With three scripts that exit 0.4 s apart, the job took a fourth generation in 5 of 5 runs before, in 4 of 5 with the first change alone, and in 0 of 5 with both.
With simultaneous exits, successors were lost in 5 of 5 runs before, and in 1 of 5 with the first change.

**Open.** A successor that connects to the old relay while another script still runs is lost with it, and restarts again. If the relay notices its last member's exit only after that worker's successor has connected, this still costs a rollback.
That relay must exit with its last member, since the servers then fence it, and a worker registers with the id of its relay. Moving to another relay needs a new control message, so no fix was written. tests/known_issues/test_repeated_failures.py.
It once failed `test_script_that_cannot_run_twice_gets_a_new_process` under load, which now counts the processes of workers without a relay.

A model tester showed that the fix of the hang is incomplete if `data.max_partition_absence_s` is at least `cluster.stall_timeout_s`, as by default. The hang timer starts only when a successor is ready,
and ends 2 T before the stall timeout; a script with 7 s of start-up then made the job exit with 5.
The first guess, that only one eviction per step restarts the stall timeout, was half of it: the timeout expired even before the second eviction.
In a sequential job, each script's exit and each ready successor now count as progress during a restart, at most twice per worker until the next step.
Such a job can therefore take longer to exit with 5. Test: tests/recovery/test_hung_restart.py.

**A slow survivor.** The first test failed again under load, with four generations. The first guess was a heartbeat that fell into the short wait for the generation's first parameters, so a script
counts as waiting only after two heartbeats. With one worker paused for 2 s during the rollback, or sleeping through it, both runs still had four generations.
The first script's exit had made training wait for readers. The slower worker then waited for its first step, so its script never learned of the rollback.
That wait no longer holds a sequential script of an earlier generation, and both runs have three generations. Test: `test_slow_script_learns_of_a_rollback_although_a_faster_one_has_exited` in tests/simulation/test_sequential_steps.py.
