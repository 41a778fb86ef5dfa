"""Makes the shards renormalize the rows of a lookup with `max_norm` that no gradient follows.

That is idempotent, so a request may be repeated. A cached row needs no correction, since every
lookup renormalizes its own copy.
"""

import itertools
import math

from ltps.control.script_messages import RenormalizationEnded, RenormalizationRequested
from ltps.exchange.context import Context
from ltps.link.interfaces import PeerId
from ltps.tensors.layout import Ids

_MAX_ID_COUNT = 1 << 16
"""Of one request, which occupies its server's event loop."""
_RETRY_INTERVAL_S = 0.05


class RowRenormalizer:
    def __init__(self) -> None:
        self._request_ids = itertools.count()
        self._requests: dict[int, RenormalizationRequested] = {}
        self._recipients: dict[int, PeerId] = {}
        """By id of each request that awaits a reply."""
        self._retry_time = -math.inf

    def replace_requests(self, context: Context, table: str, ids: Ids) -> None:
        self._requests, self._recipients = {}, {}
        segment = context.layout.table_segments[table]
        shards = context.layout.locate_rows(segment, ids)
        for shard in range(context.layout.shard_count):
            own_ids = ids[shards == shard]
            for start in range(0, len(own_ids), _MAX_ID_COUNT):
                key = next(self._request_ids)
                data = own_ids[start : start + _MAX_ID_COUNT].tobytes()
                request = RenormalizationRequested(context.generation, key, shard, segment, data)
                self._requests[key] = request

    def handle_reply(self, reply: RenormalizationEnded, now: float) -> None:
        self._recipients.pop(reply.request_id, None)
        if reply.is_applied:
            self._requests.pop(reply.request_id, None)
        else:
            self._retry_time = now + _RETRY_INTERVAL_S

    def send_requests(self, context: Context, now: float) -> float | None:
        """Return None once all are applied, and otherwise the time of the next call."""
        if not self._requests:
            return None
        if now < self._retry_time:
            return self._retry_time
        for key, request in self._requests.items():
            server = context.assignment.shard_servers[request.shard]
            if self._recipients.get(key) != server.peer_id:
                self._recipients[key] = server.peer_id
                context.network.add_peer(server)
                context.network.send_message(server.peer_id, request)
        return math.inf
