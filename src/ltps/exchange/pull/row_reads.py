"""The serving side of a row request: a sequence of replies, of which the last is final."""

import numpy as np

from ltps.exchange.context import DataContext
from ltps.exchange.pull.row_keys import decode_keys
from ltps.exchange.pull.row_plan import IS_INCLUDED, RowPlan
from ltps.exchange.wire.messages import RowReply, RowRequest
from ltps.link.interfaces import PeerId, Priority
from ltps.tensors.id_probe import ABSENT

MAX_CACHED_BLOCK_COUNT = 1 << 19
"""Of a plan without a pending read. It bounds the memory that a validation pass can take."""


class Read:
    def __init__(
        self, context: DataContext, plan: RowPlan, client_id: PeerId, request: RowRequest
    ) -> None:
        self._outbox = context.outbox
        self._plan = plan
        self._client_id = client_id
        self._shard, self._request_id = request.shard, request.request_id
        self.positions = plan.insert_keys(*decode_keys(request.keys, context.stripes))
        self.stop_position = int(self.positions.max(initial=-1)) + 1
        self._sent_locations = np.full(len(self.positions), ABSENT)
        self._reply_count = 0
        self.revision = -1
        """For the owner: its state at the last `send_reply`."""

    def send_reply(self, final_version: int | None) -> None:
        """Send the plan's blocks that the client lacks, or of which it has an earlier value."""
        tags, data = self._plan.pack_blocks(self.positions, self._sent_locations)
        if final_version is not None or (tags & IS_INCLUDED).any():
            reply = RowReply(
                self._shard,
                self._request_id,
                self._reply_count,
                final_version,
                tags.data,
                data.data,
            )
            priority = Priority.ROWS if final_version is None else Priority.PARAMETERS
            self._outbox.add_chunked_message(self._client_id, reply, priority)
            self._reply_count += 1
