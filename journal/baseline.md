# The baseline commit

The tag `baseline` is `55b1c0533af665767c9a3e4e9c0b62a7ceddf573`. Later versions are measured against it.

It has to run `reference` on unlimited links at 10% loss for 1,000 steps without a deadline miss, and
retransmit under 1% of gradient chunks, with the fault layer and with kernel loss. It is the earliest of
three tested commits that did, in one run each on an otherwise idle 32-vCPU AMD EPYC (Zen 3) machine.
The 12 commits between the last two were not tested, so an earlier one may pass too.

| Commit | Loss by | Mean step, ms | Longest, ms | Deadline misses | Retransmitted |
|---|---|---|---|---|---|
| `4f8f557` | fault layer | 104 | 325 | 38 | 0.03% |
| `4f8f557` | kernel | 91 | 356 | 4 | 0.03% |
| `3acc9d0` | fault layer | 91 | 229 | 2 | 0.03% |
| `55b1c05` | fault layer | 89 | 176 | 0 | 0.03% |
| `55b1c05` | kernel | 85 | 149 | 0 | 0.03% |

The longest steps of `4f8f557` were step 2 and those during the checkpoint. Both misses of `3acc9d0` fell
within 11 steps of the checkpoint. [Step latency](step-latency.md) describes the changes.
