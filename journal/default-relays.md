# Relays in `ltps run`

`ltps run` had no relays, so that fault rules would reach every worker's datagrams. Most tests and all quality
cases therefore missed the path that `ltps node` takes in production.

| Option for a rule that selects a worker | Result |
|---|---|
| Apply it to the shared memory | Not built: that channel is reliable, and the protocol may rely on it |
| Apply it to the worker's relay | Not built: isolating one worker would isolate its whole site |
| Start that worker without a relay | Chosen. A rule that is added later cannot do that, so `ltps faults` warns |

Of 217 existing tests that were run, 5 failed: all had assumed that workers send to servers themselves.

The cost is one more process and hop per site. `demo` with its fault file, pinned to 2 cores of a loaded machine,
took 50 and 46 s with relays (93 and 84 s of CPU time), and 37 and 33 s without (68 and 62 s).
