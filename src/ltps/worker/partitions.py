"""The choice of a data partition while some workers are absent."""

from ltps.config.schema import DataScope
from ltps.exchange.assignment import Assignment
from ltps.link.interfaces import Peer


class PartitionRotation:
    """Live workers take consecutive partitions of their scope in turn.

    With no worker absent, each one always gets its own partition.
    """

    def __init__(self, identity: Peer, assignment: Assignment, scope: DataScope) -> None:
        self._partitions = [
            index
            for index, site in enumerate(assignment.partition_sites)
            if index == identity.index
            or scope == "global"
            or (scope == "site" and site == identity.site)
        ]
        live_indices = {identity.index} | {worker.index for worker in assignment.workers}
        readers = [index for index in self._partitions if index in live_indices]
        self._reader_count = len(readers)
        self._rank = readers.index(identity.index)

    def get_partition(self, step: int) -> int:
        return self._partitions[(step * self._reader_count + self._rank) % len(self._partitions)]
