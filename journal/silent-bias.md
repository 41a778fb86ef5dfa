# Detecting silent bias

## Problem

A link at 8% loss never reaches the 12.5% limit, and 10% loss everywhere is promised to be harmless.
No absolute threshold separates the two, so each link is compared with the best third of the links.
The median is no reference: one bad site, in both directions, touches 5 of 9 site pairs.

## Threshold

Synthetic logs (`tests/analysis/synthetic_job.py`; 12 workers, 6 shards, 1,000 steps, evaluated every
20 steps). Runs with any false finding, out of 15 seeds:

| Unbiased job | z = 3 | z = 5 | z = 7 |
|---|---|---|---|
| 10% loss, 50 chunks per message | 0 | 0 | 0 |
| 20% loss, 1 chunk per message | 15 | 0 | 0 |
| 10% loss, whole messages at a time | 15 | 9 | 0 |
| 2% loss with shared 20% bursts | 0 | 0 | 0 |

Selecting the best third biases the reference low, and windows are tested repeatedly, so z = 7 it is.
At 200 chunks per link and step it costs no latency: 8% against 2%, 15% against 10% and 15% against 2%
were all named at step 40, the shortest window, in 5 of 5 seeds. 5% against 2% is below the 4-point
margin and was never named. The margin keeps ordinary inter-site loss (1-3%) from being a finding.

## What failed on real processes

- **Per-worker loss as sent minus accepted chunks.** Messages in flight counted as lost. A worker with
  8% loss was missed in one of two runs and its site was named. Accounts now have `sealed_chunk_count`.
- **Comparing overflow counts with lost chunks.** With UDP GRO the kernel counts a coalesced batch as
  one drop: 2,013 overflows for about 9,000 lost chunks, reported as network loss. The rule is now
  that most counter samples show overflow of at least 1% of the excess loss.
- **Overflow hits senders unevenly**, which named a healthy worker. Overflow is now attributed first.
- **One warning per degraded link.** A 2 s burst printed nine warnings above the one link that was
  actually bad, and would have lowered every night's verdict. Bursts are now one line and a note.

## Cost

Synthetic logs of 512 workers and 64 shards without aggregators, one core of a loaded machine:
the summary takes 58,000 events/s (48,000 including start-up and reading files), against 2,500 produced.
It serializes to 3.6 MB at step 640 and 3.8 MB at step 1,280. One detection takes 0.5 s, so the monitor
limits it to 5% of the time.

## Overflow between two counter events

Socket counters are logged every 2 s, which was every 90 steps in one test run, and each was assigned
to a single step. Loss in steps 30-69 fell between two of them and was reported as network loss. Each
event's counts are now spread over the steps that it covers.

## Two wrong diagnoses

- **Equal loss on all links between sites named every site.** The best third of the links was then the
  lossless ones within sites. Links between sites are now compared with each other, if every site has some.
- **A slow worker was reported as network loss.** Its late chunks count as lost, and it was left out when
  its site's links were explained by their workers. Its script time now decides the cause.

Both were seen once each in real runs whose logs were not kept; these are the mechanisms that reproduce them.

## Reordering

With 10% loss and 10% reordering everywhere, the two workers that ended each step were named: 15-16% of their
chunks missed the step, against 10% for the first, whose overtaken chunks had time to arrive. All six lost 10% of
their datagrams by the acknowledgments, which count late arrivals. A worker's finding now needs a quarter of its
excess in those counts too. Links get no such test, because the counts are by site and not by server.
