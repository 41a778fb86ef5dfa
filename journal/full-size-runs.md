# The bucket exchange at full size

## Questions that one machine cannot answer

`full` needs 512 cores for its scripts alone, and one machine's loopback has neither a host's network cost nor slow machines.

1. On 9 worker hosts and 9 servers, where each host has its full-size bytes: is the step within 1.1 times the slowest script, and
   what do a server and a relay cost per step? This is the smallest cluster with that load, so it finds the flaws first.
2. On 64 and 64, with 2.5 Gbit/s site links: what is the step beside db24485's on the same machines, where does its time go, how
   fast do homes settle, and how long does a checkpoint take?
3. The first run of 2 changed the aggregators seven times in 100 s, and found a fault in the choice of homes. With both fixed: what are the step and the remote share,
   in alternating runs with db24485, and with `--shuffle-sites`?
4. On 9 and 9 again, since clipped steps now send their rows and tiles early: what does clipping add, in alternating runs with db24485?
