# A replayed discovery datagram redirected a peer's traffic

**Found by** an independent model tester of stress cases.

**Symptom.** Four recorded datagrams, replayed once from a socket without the secret, ended a job with exit code 5.

**Cause.** A discovery datagram is valid for any receiver, and a peer's first datagram fixed its address for good.

**Fix.** An address is provisional until a datagram that is bound to this process, or the coordinator's list, confirms
it.

**Cost.** Datagrams of an unconfirmed source take the slower path through Python.

**Test.** tests/launcher/test_unauthenticated_input.py
