# The DDP reference of a test hung at its exit

- **Found by** CI: `test_port_matches_distributed_data_parallel` waited 300 s for `torchrun`. No process of ltps was involved.
- **Shown** in 2 of 29 runs of the reference script alone, five at a time on six cores. Both had saved their model.
- **Cause**, from `gdb`: DistributedDataParallel's reducer held the last reference to the process group. Its destructor keeps the GIL and joins
  Gloo's threads, one of which needed the GIL to free the last all-reduce. This is PyTorch 2.13's teardown; `benchmarks/peers/gloo.py` already avoided it.
- **Fix:** the test's wrapper, `serialized_ddp.py`, keeps the script's variables and exits without finalization. All 120 runs under the same load passed.
  The test's comparison and timeout are unchanged.
- **Also:** the tests took TCP ports from `find_free_port`, which probes only UDP. No collision was seen; `find_free_tcp_port` excludes them.
- **Cost:** none.
