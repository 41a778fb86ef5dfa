import pytest

from benchmarks.transport import create_config
from ltps.launcher.path_probe import PathProber, ProbeResponder
from tests.link.virtual_network import Conditions, VirtualNetwork


@pytest.mark.parametrize("queue_size", [64 << 10, 1 << 20])
@pytest.mark.parametrize(("rate_mbit", "seed"), [(2, 0), (2, 2), (2, 3), (50, 0)])
def test_queued_outbound_chunks_distort_neither_direction(rate_mbit, seed, queue_size):
    network = VirtualNetwork(Conditions(site_mbit=rate_mbit, queue_size=queue_size), seed)
    local, remote = (network.add_process(site, create_config()) for site in "ab")
    completions = []
    local.node = PathProber(local.endpoint, remote.peer.address, lambda: completions.append(True))
    remote.node = ProbeResponder(remote.endpoint)
    assert network.run_until(lambda: completions)
    for bytes_per_s in local.node.get_measurement().bytes_per_s:
        assert 0.7 * rate_mbit < bytes_per_s * 8e-6 < rate_mbit
