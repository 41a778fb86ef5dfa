"""Finds workers whose process is alive, but whose script has stopped."""

from ltps.config.schema import JobConfig
from ltps.control.clock import ActiveClock, get_hang_timeout
from ltps.coordinator.member import Member
from ltps.link.interfaces import PeerId


class HungScriptDetector:
    """A script is hung if it runs no forward pass while the others wait or leave it behind.

    If all scripts hang, the stall timeout ends the job.
    """

    def __init__(self, config: JobConfig, clock: ActiveClock, generation: int) -> None:
        self._timeout_s = get_hang_timeout(config)
        self._staleness_bound = config.sync.staleness_bound
        self._clock = clock
        self._generation = generation
        self._suspects: dict[PeerId, tuple[int, float]] = {}
        """The step of each worker that holds up or trails the others, and since when it does."""

    def find_hung_workers(
        self,
        workers: list[Member],
        first_step: int,
        version: int,
        is_successor_waiting: bool = False,
    ) -> dict[Member, str]:
        """Return eviction reasons. `version` is the lowest shard version."""
        now, previous, self._suspects = self._clock.now, self._suspects, {}
        is_any_waiting = is_successor_waiting or any(self._is_waiting(member) for member in workers)
        reasons = {}
        for member in workers:
            step = (member.get_steps(self._generation) or (first_step,))[0]
            is_behind = step < version - self._staleness_bound - 1
            if self._is_waiting(member) or not (is_behind or is_any_waiting):
                continue
            last_step, since = previous.get(member.peer.peer_id, (step, now))
            since = max(since, member.script_activity_time) if step == last_step else now
            self._suspects[member.peer.peer_id] = (step, since)
            if now - since > self._timeout_s:
                reasons[member] = (
                    f"the script stayed in step {step} for {self._timeout_s:g} s "
                    "without a forward pass (see data.max_partition_absence_s)"
                )
        return reasons

    def _is_waiting(self, member: Member) -> bool:
        has_finished = member.finish is not None and member.finish.generation == self._generation
        return has_finished or member.is_script_waiting
