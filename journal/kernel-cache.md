# Invalidating compiled kernels

Numba stamps a cached kernel with its own source file. After an upgrade that changed only
`tensors/codec.py`, kernels in other files that had inlined it decoded 1.0 as 0.496. Numba also ignores
a cache directory that it cannot write, so a read-only installation started in 34 s instead of 3.

| Option | Result |
|---|---|
| A hash of the package or directory, in a closure of the kernel | The link layer did this. Any edit recompiles, which takes about 60 s for all kernels |
| A hash of the import closure | Not built: every kernel's module reaches the configuration schema and the log events |
| Our own decorator | Not built: a kernel declared with plain `njit` would be silently stale again |
| A cache locator that walks each kernel's globals and closure | Chosen. 0.27 s for 55 kernels under cProfile |

The digest covers the source of every function reached, the values of constants, and the imported
modules that use Numba, which supply compiler options. It is part of the file name instead of only
the stamp. Numba writes the index before the data, so a second process could otherwise load the old
data file through the new index. The cost is that old cache files accumulate in a checkout.

A global that is defined after its kernel cannot be inspected, so that kernel is keyed on the whole
package. The locator list is a private attribute of Numba; `NUMBA_CACHE_LOCATOR_CLASSES` is public, but
would break every subprocess that cannot import ltps.
