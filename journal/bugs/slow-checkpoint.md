# A slow checkpoint counted as a stall, or as a lost server

**Found by** independent model testers of recovery and of the known limits.

**Symptom.** A job whose final or best checkpoint took longer than the stall timeout exited with 5, and a stop gave its checkpoint up after that time. A coordinator that
restarted during a slow fsync rolled the job back.

**Cause.** Only steps counted as progress. A server registered with a new leader only after a report of its stores, which queued behind its writes.

**Fix.** A server tells the leader while it stores new bytes of a part, which restarts the stall timeout and that of a stop. A retry counts only beyond the offset that
an earlier attempt reached, so a copy that keeps failing is no progress. After 0.1 T, a server registers with its previous complete report. That has every manifest that it
has acknowledged; a pending write is like one on a store that registers late.

**Cost.** A real stall is reported only after a running copy has ended. One fsync that outlasts the stall timeout still counts as a stall.

**Tests.** tests/recovery/test_slow_checkpoints.py.
