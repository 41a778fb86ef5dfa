# Routes around dead and lossy paths

## Problem

A lasting cut between two sites rolled the job back again and again, although the third site reached both ([lasting partition](bugs/lasting-partition.md), [evicted workers](bugs/evicted-workers.md)).
One UDP flow that a switch dropped cost its worker or its whole host, although every other source port worked. `docs/wire-protocol.md` has the rules that now apply.

## Where to forward

Only the last option was built.

| Option | Assessment |
|---|---|
| The exchange adds a hop | Heartbeats, checkpoints and logs would each need their own |
| An envelope with the destination's address | It costs at least 56 bytes, so a full chunk no longer fits, and a smaller MTU restarts payloads. The forwarder decrypts and encrypts every byte |
| A port per destination on the forwarder | Hundreds of sockets, outside `--port-range` |
| A label in place of the source word | No size changes, GSO still works, and the forwarder does one array lookup and two copies. It checks the source's address, not a tag; the destination checks the tag |

Another source port needs no protocol, since a receiver identifies a peer by its key. Those sockets only send, and are opened at the first silence.

## When to change

Silence says nothing about the path: most silent peers are dead, paused or overloaded. So a route is replaced only by one that answers while it does not.
Heartbeats have no acknowledgments, so the control plane asks for a round on each tick. That pace [overwhelmed a slow coordinator](control-plane.md#a-coordinator-that-falls-behind), so rounds to it now slow down with the job's size.

Each side chooses its own route. If a route answers and the peer still stays silent, its probes tell the peer to use it too. That covers a cut in one direction, which loses only acknowledgments.

For loss, trying a route with real data was rejected: in a burst that affects every link, it would move traffic onto two lossy links. Probes on all routes at once see the same burst.
They are small, so a full queue, which a detour would not help, hardly drops them.

## Measurements

Real processes: three hosts in network namespaces, two workers each, exact mode, steps of 61 ms. nftables cuts a from c for good, and a has the coordinator. The machine's load average was about 40.

| Run | Longest step | Median of the last 100 | Evictions, rollbacks | Export |
|---|---|---|---|---|
| No cut | 0.09 s | 61 ms | 0 | |
| Three runs with the cut | 0.48, 0.51, 0.52 s | 68, 61, 60 ms | 0 | The same bits |

Simulator: 6 servers, site links of 20 Mbit/s that are busy for about 30% of a step, 2% loss. Mean of the last 20 steps in ms, by seed.

| Case | `transport.reroute = false` | Default |
|---|---|---|
| No fault | 139 | 139, 143 |
| Site a loses 15% more to one server | 144, 141, 141 | 142, 143, 142; the route changes after 2.6-2.7 s |
| The same, while a third site was allowed on busy links | | 141 through the peer's site, **171** through the third |
| a and c are cut | | 209, after one step of 1,034 |

Parity already hides 15% loss on one flow, so its detour gains no time here; it ends the loss that delays steps at `sync.loss_limit`. A cut link's traffic shares the other two, which carry twice their load.

Without failures, `benchmarks.transport` before and after, alternating, medians in ms. These include the [changes of rate control](one-transport.md#connections-that-never-saw-an-empty-queue).

| Scenario | Before | After |
|---|---|---|
| `reference` | 99.3, 100.1, 99.4, 99.7, 98.9, 98.8 | 99.2, 98.8, 99.4, 99.0, 99.4, 98.9 |
| Its CPU time | 48, 42, 42, 48, 47, 39 | 49, 47, 52, 47, 45, 39 |
| `unlimited` | 49, 40, 44 | 42, 36, 47 |
| Its CPU time | 65, 45, 55 | 56, 48, 58 |

## Wrong guesses

- **A third site for every lossy flow.** On busy links it made the step 21% longer than the loss did. It now needs idle links or 40% loss, and a server of either end's site comes first.
- **Rounds of 30 ms.** They ended a cut's pause after 0.25 s, but on virtual machines that stalled for 100-150 ms they started 8-20 detours of 4 s in 40 s without a fault.
  Rounds now take 100 ms, and a detour ends at once if the direct path delivers a probe from before it. That was not measured again on such machines.
- **Only the processes that train need forwarders.** Launchers knew no server, so the logs of the far site stopped. A restarted worker knew only the coordinator's address; it now reads its launcher's leader and forwarders.

## Not covered

A new launcher, and any process after a change of the leader, needs the direct path to the coordinator. etcd uses TCP, which is not forwarded. A slow link that loses nothing keeps its traffic.
