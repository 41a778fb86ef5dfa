import platform
import re
import subprocess
import sys

import pytest

SCRIPT = """
import time, numpy, psutil
from ltps.launcher import runtime

runtime.configure_allocator()
runtime.reserve_heap(64)
written = numpy.arange(1 << 20)
resident_size = psutil.Process().memory_info().rss
runtime.start_heap_population()
unwritten = [numpy.empty(16 << 20, numpy.uint8) for _ in range(12)]
while psutil.Process().memory_info().rss < resident_size + (128 << 20):
    time.sleep(0.01)
assert (written == numpy.arange(1 << 20)).all()
"""
KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))


@pytest.mark.skipif(KERNEL_VERSION < (5, 14), reason="MADV_POPULATE_WRITE needs Linux 5.14")
def test_grown_heap_becomes_resident_without_a_write():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, timeout=100)
