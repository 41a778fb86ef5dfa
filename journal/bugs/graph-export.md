# Dynamo cannot export a graph within the `with` block (open)

**Found by** an independent model tester of the compiled validations.

| Call | Cause |
|---|---|
| `torch.export.export(strict=True)` raises `Unsupported` | The Trainer has a global forward hook until the block ends. An empty global hook causes the same error without a Trainer |
| With `checkpoint.best_metric`, `torch._dynamo.export` raises after a loop, and `explain` finds no graph | [The stance `force_eager`](metric-of-other-weights.md#compiled-validations), new in 0.4.0 |

**State.** No fix was tried. The hook and the stance show which weights a validation has used, and a script may validate until the block ends.
Ending either earlier would accept the metric of other weights again. The default `torch.export.export` works within the block, and the strict one after it.

**Test.** `test_script_exports_a_graph_within_the_with_block` in tests/known_issues/test_validated_exports.py.
