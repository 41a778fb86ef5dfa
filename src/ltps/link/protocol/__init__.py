"""The datagram protocol, as Numba kernels without I/O."""
