# Making a pipelined tower free

**Problem.** With `pipeline_depth = 1`, the dense tower is one step old. Earlier measurements on an
832-parameter tower put the cost at 2% extra steps if shards publish `p + d` (parameters plus the last
update). On `reference`, with the learning rate tuned for synchronous training, a single-process
emulation measured about 15%, and about 50% without extrapolation. Real runs at 10% loss needed 27%.
Adam sits at its stability limit, and a delay lowers that limit about tenfold.

Emulation with a 90,000-parameter tower, 12 workers, 300 steps, rows two steps old, one seed.
0.0005 of final held-out loss is about 1% of steps.

| Predictor | Final loss |
|---|---|
| Synchronous | 1.5325 |
| Only rows stale | 1.5344 |
| `p + d` | 1.5415 |
| `p + 1.5 d - d_previous` | 1.5363 |
| `p + d`, minus Adam's reaction to the worker's own gradient, with the shard's second moment | 1.5340 |
| The same with one second moment per row of 64 | 1.5357 |
| The same with the **worker's own** per-row second moment, gain 1 / 2 / 3 | 1.5322 / 1.5312 / 1.5362 |

A larger scalar factor on `d` (1 to 3) always cost 11-13%. Depth 0 avoids the problem but adds the
whole round trip to every step.

**Decision.** The worker's own second moment, gain 1.5. It needs no wire change, and its noise is
bounded at any worker count, whereas the shard's moment would amplify a worker's noise by the square
root of that count. By itself it took real runs from 27% to 4-5% extra steps. The TCP peer gets it too.

Not measured: a lookahead for optimizers other than Adam, and for depth 2. With workers whose data
differ, it shifts the fixed point by a term of the order of the learning rate, as a local step does.

## Stale rows

Prefetch depth 2 and deferred rows made rows three steps old and their gradients one step late, and
real runs needed 6-9% extra steps again. Emulation with the full tower, means of four seeds:

| Rows | Extra steps, % |
|---|---|
| Current; only the tower is stale | 1.8 |
| The same with a tower gain of 1 / 2.2 instead of 1.5 | 2.3 / 4.0 |
| 1 / 2 steps old | 3.0 / 4.2 |
| 2 steps old, int4 both ways | 4.5 |
| 3 steps old and deferred, as in the following lines | 6.3 |
| Each site's 30 most frequent rows one step old and not deferred | 4.0 |
| Its 300 most frequent rows extrapolated by their last four updates | 9.7 |
| Those rows minus the worker's own updates in flight, gain 1.5 | 2.7 |
| Own updates for the rows of all four recent batches, with the second moment of those steps alone | 4.0 |

Each step of age costs 1.1%, which looked like a lag that extrapolation would remove. It made things
worse, which suggests that a few frequent rows oscillate, like the tower.

**Decision.** The tower's lookahead, for Adagrad rows that 75% of a worker's gradients contain. It needs no
traffic. Its step size is `lr / sqrt(step + 1)` rather than a sum that starts at zero, so it stays small
after a resume. By itself it took a real run at 10% loss from 8.9% to 4.2% (one seed), for about 2 ms of CPU
time per step. The TCP peer gets it too. Not measured: other table optimizers, and more than 12 workers.
