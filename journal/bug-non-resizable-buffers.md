# Quantization-aware training crashed without a fault

**Found by** an independent model tester of the client.

**Symptom.** The per-channel observers of the "x86" qconfig raised "Trying to resize storage that is not resizable", or caused a segmentation fault.

**Cause.** The check for shared memory called `numpy()` on every float32 buffer, which makes its storage non-resizable.

**Fix.** It converts only non-empty tensors that share a storage, if one of them is trained.

**Test.** `growing_buffer` in tests/training/test_epoch_decisions.py.
