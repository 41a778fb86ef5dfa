# Sending rows before the weight gradients exist

Current rows put the tables' gradients on a step's critical path. They are complete once the input gradients are,
and the linear layers' weight gradients, about a third of the computation, can follow while they travel.
`Trainer.minimize_loss` does that. It is one call, so no statement of the script lies between the two parts.

## The mechanism

The graph walk finds each weight whose only use is one `input @ weight` node, and omits it from
`backward(inputs=...)`, so that PyTorch's own node skips the product. A pre-hook keeps the output gradient. After the
rows have left, the product is computed with the node's formula, and autograd takes it to the weight.

CPU time per step against plain PyTorch 2.13: medians of 40 interleaved pairs, on one thread of a loaded machine,
without an exchange. The window is the share of the step after the rows. The walk's gradients were bit-identical.

| Model | Plain, ms | Graph walk | Of which inspection, ms | Custom function | Window |
|---|---|---|---|---|---|
| MLP 128-256-128, 1,024 rows | 9.7 | +9.0% | 0.33 | +2.6% | 28% |
| The `reference` tower's layers | 54 | +2.7% | 0.37 | +0.8% | 32% |
| The `full` tower's layers, 3,040 rows | 283 | +0.7% | 0.41 | +0.2% | 32% |
| DCN-v2, 600 rows | 51 | +4.9% | 0.57 | +2.2% | 31% |
| Three Transformer layers, 24 x 50 | 86 | +5.1% | 1.31 | +2.2% | 26% |
| The `demo` tower's layers | 0.8 | +0.4%, not split | 0.17 | +12% | |

| Option | Why not |
|---|---|
| A custom function in place of `F.linear` | 0.6-2.5 ms cheaper, but it replaces a global function, and decides in the forward pass, before it can know whether a weight is shared or the script will call `backward()` or `autograd.grad` |
| Running each node again, with only its weight selected | Uses no private name, and would cover convolutions. It needs `retain_graph`, so a script that keeps `loss` would hold all activations through the next forward pass. Not built |

## When to split

The rule compares estimates: the split's cost, rounded from these measurements, with the products' time and with 40 ns per
row value. At first, the early rows were only the first slice of the step's message, and each worker decided from its step times,
by a sign test of 16 pairs. That trial was deleted (last commit 49e5e31): workers disagreed, and a stage gains only if all split.

One trial each, with 3 workers and 3 shards on one overloaded host, without loss. **None found a gain**, so all four jobs went on
in the ordinary order. The differences are within that host's noise. Several hosts were not measured.

| Job | Relay | Computation after the rows, ms | Split minus ordinary step, ms |
|---|---|---|---|
| `reference` | Yes | 23 of 82 | +5.9 |
| `reference` | No | 19 of 72 | +2.1 |
| `full`, with 1 million rows | Yes | 118 of 387 | -3.6 |
| `full`, with 1 million rows | No | 119 of 381 | +1.4 |

## Stages

A gain of the window's size needs hops that close the rows as a stage of their own. A step now has up to three: shared rows, dense
gradients and private rows. The largest weights leave as slices of the dense stage, while the others are computed.
On a loaded machine, `benchmarks.exchange_cost` took 91-121 ms without the split and 52.5 ms with `--split`.

`reference` at 10% loss, on an idle machine: medians and ranges of three runs of 10 s. Each row adds to the one above.

| Change | Mean step, ms | p99 |
|---|---|---|
| Before the stages (runs of 15 s, on another machine of the same type) | 174 (170-175) | 231 |
| Stages, with the other changes up to 6a82ead | 136 (134-136) | 180 |
| Early replies leave before the private stage closes | 131 (131-137) | 191 |
| Workers send private gradients with the next version, not at the aggregators' receipts | 128 (126-132) | 172 |

The wrong guess was that an aggregator idles after its receipts. Its process also hosts a shard, whose dense stage is open then.
Runs of 300 steps gave 135 ms and a p99 of 194; the cause of the difference is not known. The links are busy for three quarters of
a step. In traces on a loaded machine, 3.4 MB of early rows took 70 ms where the links need 28, and were still in transit at the
next push of rows. Fewer bytes, or a better use of the links by background traffic, would be the next gain.

A relay that missed the first stage could still deliver the dense one, and name an absent worker in it. The hop then listed both
as absent but counted one share, and waited for that worker (`1019064 --relays`). Later stages now take names only from the punctual senders.

## Script code in the backward pass

The first plan was to keep only a hooked weight in the ordinary order. But any hook can read any other weight's `.grad`, a
hook that scales its argument in place changes a gradient that an addition also gave to a deferred layer, and an
in-place activation's custom function overwrites the next layer's input. So the pass is split only if it runs no hook or
custom function of the script. Hooks of activations are not visible in the graph.

| To find them | Result |
|---|---|
| Guards on `.grad`, and copies of the operands | Costs a copy of every output gradient, and misses hooks on a product's node. Not built |
| `sys.setprofile` during the pass | Conflicts with profilers, and sees a node's post-hook too late. Not built |
| `RemovableHandle.next_id` has changed since the previous pass (chosen) | Exact for per-step hooks, at no cost. It also counts harmless ones. Persistent hooks are read from the leaves |

Two failures appeared only with unusual scripts: a compiled function that calls `minimize_loss` made Dynamo trace the Trainer, whose
step methods are now excluded from compilation, and gradients under `inference_mode` have no version counter.

Reading a checkpointed input would run the forward pass again, and update a `BatchNorm` twice. PyTorch 2.6 has no
`SavedTensor.unpack_hook` to ask, so there the refusal of `register_hooks` on the weight tells. A layer whose input needs no
gradient saves no weight, and is not deferred in that version. `tests/training/test_minimize_loss.py` passed on the CPU
builds of 2.6.0 and 2.13.0. Run it before raising `MAX_TORCH_VERSION`.

## Padding

The `full` job slept before the backward pass until a target time. That absorbed any overhead of ltps, and left the rows no
window. It now sleeps a fixed 320 ms in hooks of the layers, so the same code is right for the split pass, the ordinary one and
the benchmark peers.
