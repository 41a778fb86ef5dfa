# Serving a dynamic table without ltps

A dynamic table finds rows with a Numba hash index and generates those of unseen ids, so `torch.jit.trace` stored
the example's rows as constants and returned them for every id. Tracers are now refused.

| Option | Result |
|---|---|
| A serving class in this package | A pickled module would still import the package |
| One shared row for all unseen ids | Scores would differ from those of training and validation |
| A `torch.fx.GraphModule` with `searchsorted` and SplitMix64 in int64 (chosen) | Bit-identical rows |

With 1 million rows of 64 values, on one core of a loaded machine, a bag lookup takes 0.28 ms for 100 ids and
9.1 ms for 8,000, against 0.18 and 6.3 ms for the module. The graph generates a row for every id, stored or not,
because that keeps all shapes independent of the data.

What failed:

- `embedding_bag` with a `padding_idx` makes `torch.export` fix the weight's row count, which here is the number
  of ids. Padded bags mask their rows instead. With `per_sample_weights`, their sums differ in the last bit.
- Inductor returned wrong rows (an error of 0.055 at a standard deviation of 0.01) while the graph multiplied an
  `arange` by a 64-bit constant. With that product in a buffer, `torch.compile` (widths 1, 7 and 64) and
  AOTInductor (width 1) matched exactly in PyTorch 2.13. No test covers this, since it needs a C++ compiler.
