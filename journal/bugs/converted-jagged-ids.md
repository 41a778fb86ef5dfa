# A model that was trained on jagged ids could not be served

**Found by** an independent model tester of the Trainer.

**Symptom.** A table from `convert_for_serving` refused a nested tensor.

**Cause.** An `fx` graph cannot branch on the layout, and unpickling traces it again, which removes any inserted `if`.

**Fix.** The graph computes an attribute's name from `is_nested`, and reads the flat ids through it. The positions get the layout of the ids, so
PyTorch's own lookups handle the rest. It uses the private `_values` of a jagged tensor.

**Failed attempt.** Selecting a method: a strict `torch.export` cannot trace the `__call__` of a bound method.

A model tester found that `torch.export` drops a `contiguous()` whose example needs none, so the first version refused strided ids.

**Cost.** `torch.jit.script` cannot compile the computed name, so it refuses a converted table. `torch.export` and `torch.jit.trace` work.

Checked once in PyTorch 2.13 with Inductor, and after dead-code elimination and decomposition.

**Tests.** Those on jagged ids in tests/tables/test_serving.py.
