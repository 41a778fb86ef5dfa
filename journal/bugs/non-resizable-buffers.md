# Quantization-aware training crashed without a fault

**Found by** an independent model tester of the client.

**Symptom.** The per-channel observers of the "x86" qconfig raised "Trying to resize storage that is not resizable", or caused a segmentation fault.

**Cause.** The check for shared memory called `numpy()` on every float32 buffer, which makes its storage non-resizable.

**Fix.** It converts only non-empty tensors that share a storage, if one of them is trained.

A tester of this fix found the same error after a restore, for a tensor in `state` and a non-persistent buffer: safetensors returns a non-resizable storage. A restore now copies it once.

**Tests.** `growing_buffer` and `growing_state` in tests/training/test_epoch_decisions.py.
