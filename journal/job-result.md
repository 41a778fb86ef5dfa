# One result for all hosts

The coordinator ended a job at its final checkpoint. What followed was known only to single launchers: the last
evaluation, the code after the `with` block, and the threshold. So a missed threshold failed only the coordinator's
host, an exception on another host left the run usable as the next night's start, a launcher that was killed during
the last evaluation left the verdict `good`, and the export of any of them was a valid `job.initial_state`.

| Question | Rejected | Chosen |
|---|---|---|
| Who decides? | Each launcher, which patches its stores afterwards: the first design. Three places then judged the threshold | The coordinator, after every launcher has reported its scripts. The hosts stay allocated during the last evaluation |
| When is the outcome recorded? | At the decision: a launcher that died before its rename left a delivered run without a model, which a rerun refused | After the launchers have written the model. Until then the run looks interrupted |
| What if the best reaches the threshold and the last checkpoint does not? | Failing the job: it changes the key's meaning, and breaks early stopping. Always delivering the best: it discards a last model that has passed | The best is the result. A last checkpoint without a metric counts as not passed |
| How does `job.initial_state` know? | No file for a failed job: a failed evaluation script would cost the model. A file beside the export: a copy loses it | A key in the safetensors metadata. The model is exported to `pending-model/` first, and again only after a failure |

A refused launch used to repeat the run's `job_ended`, which the verdict took for a rerun that trained nothing, and its
restore for a rollback. Deleting that launch's logs was considered, but every host has some. The event now names the
refusal, and the summary removes the launch's incidents and settings.

## Missing events

A killed host loses the events that it has not written or shipped, and no design can avoid that without a
synchronous write per step. The verdict therefore counts instead: a worker or shard whose log is incomplete must
account for 99% of the job's steps, the same bound as for lost gradient. Warning after every killed host was rejected,
since the nights that ltps is built for all have one.
