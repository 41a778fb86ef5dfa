# A relay that could not reach a server stalled the job

**Found by** an independent model tester of the core.

**Symptom.** One dropped flow between a relay's port and a server's stalled training until `cluster.stall_timeout_s`. The message named no path.

**Cause.** Only processes with a session probed servers. The workers probed from their own ports, which worked.

**Fix.** While no version arrives, a relay probes its next hops and reports failed paths to its workers. A worker that reaches such a server
for a whole failure timeout leaves, so the host gets a new relay, with another port.

**Failed attempt.** It first probed the next hops of the newest assignment, which it does not know while its aggregator retires.
A drain in a slow step then crashed it, as an independent model tester showed. It probes the servers of its connections.

**Rejected.** Adding the relay's paths to its workers' heartbeats: the coordinator would remove the server, which then has the most failed paths.
A relay that exits by itself would restart every worker whenever a server and the coordinator are paused together.

**Cost.** A rollback, about four failure timeouts after the last step.

**Test.** `test_workers_replace_a_relay_without_a_path_to_its_server` in tests/recovery/test_partitions.py
