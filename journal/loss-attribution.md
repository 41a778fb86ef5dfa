# Attributing loss on the bucket exchange

After the switch, the tests of lossy links named the wrong subjects, or none. There were four causes.

| Symptom | Cause | Change | Alternative |
|---|---|---|---|
| An owner's own site diluted its loss | Its aggregator's messages cross no link, but counted as lossless chunks | They are logged as `local`. Links omit them, and the shard's missing fraction gives them the aggregator's loss | Adding that loss to the site's count would blame the server's site for all sites that its aggregator serves |
| No worker was ever named | Senders counted no lost chunks, since parity hides them from the retransmissions | An account applies its recent datagram loss to its chunks | Receivers could log each sender, with 21 times the figures at full size |
| 3% loss with 2 ms of jitter was reported as 28% | Parity overtook chunks, which then counted as lost | A connection counts the originals that arrive after their repair, and omits their recent share | Subtracting each late chunk from the next payload moves loss between gradients and values |
| 15% loss delayed no step, said the log | Repairs arrive before the timer, and only the timer logged delays | A step whose loss before repairs exceeds the limit logs `step_delayed` | Counting only retransmissions would hide a bad link behind its parity |

Two excuses of `ltps verify` were too wide. A planted delay of 400 ms passed as "16% loss" on a link with 10%: the rest was the workers' socket
overflow, which ltps causes. And an outage of 0.6 s lost 73% of one step's chunks, which as a loss rate explained over 2 s more.

A wrong guess: a site with a server always aggregates for itself, so that another site's aggregator proves a duplicate. That gave false violations in 3 of 240 seeds.
A site whose only server is slow sends to the rows' default owners, one of which is that server. Aggregators now log whether they divide their site.
