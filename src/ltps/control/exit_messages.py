"""The messages with which steps stop waiting for an exited worker although no leader evicts it."""

from ltps.link.interfaces import Message, Peer, PeerId


class ServersListed(Message, frozen=True):
    """Tells a launcher whom to send `WorkerExited`."""

    servers: list[Peer]


class WorkerExited(Message, frozen=True):
    """From a launcher without a leader to the servers, and then to later leaders.

    Unlike silence, it proves that no gradient follows.
    """

    peer_id: PeerId
