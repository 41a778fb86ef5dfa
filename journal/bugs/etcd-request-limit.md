# The metadata of a large model exceeded etcd's request limit

**Found by** an independent model tester of the fixes, from a lead in the list of known bugs.

**Symptom.** With about 5,000 tensors and a best checkpoint, every write failed, and the job could not resume.

**Cause.** One value held both manifests, each with the model's description. etcd refuses requests above 1.5 MiB.

**Fix.** A value above 256 KiB is compressed and written in chunks under its digest. One transaction then names them and deletes all others, and a reader
fetches them at that revision. Compression alone was rejected: it only moves the limit.

**Cost.** One request per 256 KiB of compressed metadata. Small values keep their format.

**Tests.** `test_value_may_exceed_the_request_limit_of_etcd` in tests/storage/test_metadata.py, and
`test_job_whose_manifests_exceed_the_request_limit_of_etcd_resumes` in tests/recovery/test_standby_failures.py.
