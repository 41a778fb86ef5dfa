# One empty cache file aborted every launch

**Found by** an independent model tester of stress cases.

**Symptom.** Every command printed only "Aborted!".

**Cause.** Numba does not sync its cache files, and the EOFError of unpickling one reached Typer.

**Fix.** A kernel that cannot be loaded gets an empty index, and is compiled again.

**Cost.** None.

**Test.** `test_kernel_with_a_truncated_cache_file_is_compiled_again` in tests/launcher/test_environments.py.
