# The deadline at full size

## Questions that need machines

One 32-core machine cannot run `full`'s scripts without their competing for cores, and has neither a host's network cost nor slow hosts.

1. On 9 + 9 hosts, the smallest cluster in which each host has its full-size bytes: which steps are over 150 ms longer than their slowest script at 10% loss, through checkpoints, and why?
2. On 64 + 64 hosts: what is the step under bursts with and without spares, beside db24485 and tuned TCP? What do a lost host, server and link cost?
   Does the model after 100 steps under loss have the held-out quality of a lossless run? What do 10% loss, shuffled sites and MTU 1500 cost?
