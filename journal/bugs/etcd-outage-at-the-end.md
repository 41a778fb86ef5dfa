# An etcd outage at a job's end cost its model

**Found by** an independent model tester of recovery.

**Symptom.** After 7 s without etcd during the last evaluation, a job exited with 5. After such an outage around the final
checkpoint, both coordinators' hosts exited with 1 and wrote no model.

**Cause.** A coordinator that lost its lease after a provisional outcome exited for good. A new leader answered from etcd, which had
missed the last manifest, so launchers took the best checkpoint for the newest. By reading: it could also have served that older
checkpoint as the final model, and a download gave up after 3 T without a leader.

**Fix.** Such a coordinator becomes a standby. A new leader locates no checkpoint and announces no best one until it has committed,
or the servers have had T to register. The saved step of an ended job never decreases, and a download refuses a checkpoint
below the saved step. A coordinator's host waits for a leader as long as the servers do.

**Cost.** A download directly after a failover can start up to T later.

**Tests.** The two `test_job_survives_an_etcd_outage_*` in tests/recovery/test_standby_failures.py.
