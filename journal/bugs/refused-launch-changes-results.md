# A refused launch changed the model's mark or the verdict

**Found by** an independent model tester of the operator's tools.

**Symptom.** A launch that exited with 2 marked a good `best` as failed or cleared a failure. After `job.stop_time`,
with deleted data or with more workers, it turned the verdict `good` into another.

**Cause.** The launcher and the coordinator applied the new threshold whatever the outcome, and the verdict derives from
the logs of all launches.

**Fix.** Both apply a threshold only to an accepted launch that has something to deliver. On a finished run,
`logs/accepted.txt` hides the new logs until a step is trained, so a kill changes nothing either. On an unfinished one,
a refused launch restores the summary when it exits.

**Rejected and failed attempts.** Refusing a finished run before its generation starts hid the message about a changed
model, and was undone.

**Cost.** Until its first step, `ltps status` shows an extension as the finished run.

**Test.** tests/launcher/test_unaccepted_launches.py.
