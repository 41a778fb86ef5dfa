"""Samples what holds up a node's work, for the coordinator's slow-server detection."""

from collections import Counter

from ltps.control.messages import LoadReport
from ltps.control.peer_list import PeerList
from ltps.link.interfaces import NodeContext

_MAX_REPORTED_COUNT = 48
"""Keeps a heartbeat within one datagram at the smallest MTU."""


class LoadSampler:
    def __init__(self, context: NodeContext, is_server: bool) -> None:
        self._network = context.network
        self._site = context.site
        self._is_server = is_server
        self._report = LoadReport()
        self._backlog_counts: Counter[int] = Counter()
        self._previous_times: tuple[float, float] | None = None
        self._client_count = 1
        """The most clients in this site that have had a backlog at once."""

    def add_sample(
        self, now: float, servers: PeerList, workers: PeerList, is_disk_busy: bool
    ) -> None:
        previous, self._previous_times = self._previous_times, (now, self._network.get_busy_time())
        if previous is None:
            return
        report, peer_ids = self._report, self._network.list_backlogged_peers()
        report.sample_count += 1
        if not self._is_server:
            backlogged = (servers[key] for key in peer_ids if key in servers)
            self._backlog_counts.update(
                sorted(peer.index for peer in backlogged if peer.site == self._site)
            )
            return
        # The payloads for the relay of an earlier generation stay unacknowledged.
        local_workers = (peer for peer in workers.values() if peer.site == self._site)
        client_count = len(peer_ids & {peer.relay_id or peer.peer_id for peer in local_workers})
        self._client_count = max(self._client_count, client_count)
        report.client_backlog += client_count / self._client_count
        report.duration_s += now - previous[0]
        report.busy_s += self._previous_times[1] - previous[1]
        report.disk_busy_count += is_disk_busy

    def take_report(self, step_s: float) -> LoadReport | None:
        report, self._report = self._report, LoadReport()
        report.server_backlog_counts = dict(self._backlog_counts.most_common(_MAX_REPORTED_COUNT))
        report.step_s = step_s
        self._backlog_counts.clear()
        return report if report.sample_count else None
