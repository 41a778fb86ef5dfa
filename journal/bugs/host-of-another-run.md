# A host of one night trained, ended or replaced the next

**Found by** independent model testers of stress, of recovery and of the operator's tools.

**Symptom.** Night 2 published night 1's model with the verdict `good`, had half of its gradients from night 1's data,
or ended at step 84 of 500 with exit code 0.

**Cause.** Nights share a secret and an address, and a registration named no run. One that reported a running job
switched off all checks of the inputs, and any reported outcome became the job's.

**Fix.** A leader announces an identity: a launch id, each coordinator's inputs and output directory, and the run's id.
The launcher shares it with all its processes through memory, so a restarted worker has it too, and records the run's id
on disk. `RunAdmission` compares it before any part of a registration takes effect. A host that has met no leader is
judged by its directories, by the directory of that path on the coordinator's host, and by its arguments.

**Rejected and failed attempts.** The run's id alone does not suffice: it does not exist before the first grant, a
coordinator without its disk lacks it, and outcomes also travel between launches of one run. Equal arguments on all
hosts would end per-site data paths. Letting processes join only the leader that their launcher has joined is simpler,
but adds the launcher's heartbeat interval to every failover. Comparing the warm start's path like the arguments was
written and removed: hosts legitimately keep their copies at different paths. Comparing only the last component of the
output directories admitted `nights/1/output` to `nights/2/output`, as a second model tester showed.

**Cost.** A host with its own `job.arguments` needs the coordinator's `--output-directory`. A coordinator with another
output directory no longer adopts a running job. A host with an empty directory and equal arguments still cannot be told
from one of this run.

**Test.** tests/launcher/test_nights.py.
