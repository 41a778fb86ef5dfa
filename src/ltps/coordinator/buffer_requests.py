"""Forwards one worker's buffers to the workers that validate with them; see torch/validation/."""

from collections.abc import Collection

from ltps.control.script_messages import BuffersProvided, BuffersRequested
from ltps.coordinator.member import Member
from ltps.coordinator.membership import Membership


class BufferRequests:
    def __init__(self, membership: Membership) -> None:
        self.pending: dict[Member, BuffersRequested] = {}
        self._membership = membership
        self._forwarded: set[tuple[Member, BuffersRequested]] = set()

    def handle_reply(self, reply: BuffersProvided) -> None:
        self._forwarded = {item for item in self._forwarded if item[1] != reply.request}
        for member, request in list(self.pending.items()):
            if request == reply.request:
                del self.pending[member]
                self._membership.send_message(member, reply)

    def forward_requests(self, workers: Collection[Member]) -> None:
        """`workers` are all whose scripts still run."""
        by_index = {member.peer.index: member for member in workers} if self.pending else {}
        for request in dict.fromkeys(self.pending.values()):
            if (member := by_index.get(request.index)) is None:
                self.handle_reply(BuffersProvided(request, None))
            elif (member, request) not in self._forwarded:
                self._forwarded.add((member, request))
                self._membership.send_message(member, request)
