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

## CPU models

Numba keeps all targets of a kernel in one index, and numbers their data files without a lock. With a forced
interleaving, a Nehalem host then loaded Haswell code at every later start. The digest now covers the target.

## Compiling in parallel

The first start compiled for 85 s of CPU time on a loaded machine. Three link kernels took 42 s of that, and
`run_link` contains the functions of the other two, so dividing only whole kernels leaves a path of 42 s.

| Option | The three link kernels, loaded machine, one run each |
|---|---|
| Unchanged | 41 s |
| No garbage collection | 42 s |
| No machine code for functions that only kernels call | 36 s |
| Nor optimization of those | 26 s, but the kernels' code would depend on how they were compiled |
| Worker processes that share those functions through a temporary cache | Chosen |

On 8 cores of an idle AMD EPYC, importing the launcher with an empty cache fell from 65.6 s (63.9-65.7) to
20.3 s (20.2-22.1), in three runs each, for 8% more CPU time. The workers replace three private methods of
Numba's dispatcher. If that fails with another Numba, the waiting process compiles the kernels as before.

Each worker numbers its functions from a random start. Symbols contain that number, and the linker merges
functions with equal symbols, which two of Numba's closures from different processes could otherwise have.
A first version compiled everything for `ltps --version`, because the command line imported one small kernel.

A portable target as the default was rejected without a measurement: it is global to Numba, so it would also
apply to a training script's own kernels. An image sets it with Numba's two variables.
