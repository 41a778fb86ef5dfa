"""Keeps the workers of a sequential job from missing a step (journal/bugs/guessed-rejoin.md).

A job is *sequential* once a script's iterations depend on earlier ones, as through a data position.

Invariants:
- A worker submits no state with such a dependency before its generation is confirmed, so every
  checkpoint precedes whatever another one has missed. If it knows of an absence, it does not train.
- A generation is confirmed only once all of its workers have reported their first step, and all of
  its servers would tell a later leader.
- A sequential job's generation admits no worker and announces no eviction. Steps, checkpoints and
  means therefore wait for a lost worker, even without a leader, until a recovery replaces it.
- A new process starts no step before the confirmation, which waits until every older one has
  followed the rollback. Scripts that cannot run twice in a process would else restart in turns.
- One rollback admits the successors of all scripts that a restore has restarted.
"""

from collections.abc import Collection

from ltps.control.peer_list import PeerList
from ltps.control.sequential_messages import SequentialStepsConfirmed, SequentialStepsRequired
from ltps.coordinator.errors import format_names
from ltps.coordinator.member import Member
from ltps.coordinator.membership import Membership
from ltps.link.interfaces import PeerId


class SequentialSteps:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._required_step: int | None = None

    @property
    def is_required(self) -> bool:
        return self._required_step is not None

    @property
    def required_step(self) -> int | None:
        return self._required_step

    def handle_requirement(self, member: Member, requirement: SequentialStepsRequired) -> None:
        member.sequential_requirement, member.knows_sequential_requirement = requirement, True
        if self._required_step is None or requirement.step < self._required_step:
            self._required_step = requirement.step

    def send_requirement(self, members: list[Member]) -> None:
        if (step := self._required_step) is None:
            return
        for member in members:
            if not member.knows_sequential_requirement:
                member.knows_sequential_requirement = True
                self._membership.send_message(member, SequentialStepsRequired(step))

    def confirm_generation(
        self,
        generation: int,
        servers: list[Member],
        workers: list[Member],
        initial_workers: Collection[PeerId],
    ) -> None:
        """Release the scripts if possible. `workers` must cover every unfinished partition."""
        unconfirmed = [member for member in workers if member.confirmed_generation != generation]
        if (
            unconfirmed
            and all(member.entered_generation == generation for member in workers)
            and all(member.sequential_requirement for member in servers + workers)
            and not any(
                self._has_missed_step(item, generation, initial_workers) for item in workers
            )
        ):
            for member in unconfirmed:
                member.confirmed_generation = generation
                self._membership.send_message(member, SequentialStepsConfirmed(generation))

    def find_rollback_reason(
        self,
        generation: int,
        ready_workers: list[Member],
        workers: PeerList,
        initial_workers: Collection[PeerId],
    ) -> str | None:
        """Return one if any of `ready_workers` cannot continue among the generation's `workers`."""
        if self._membership.restarting_indexes and any(
            member.peer.peer_id in workers and _may_restart_script(member, generation)
            for member in ready_workers
        ):
            return None
        new_workers = (item.peer for item in ready_workers if item.peer.peer_id not in workers)
        if names := format_names(peer.name for peer in new_workers):
            return f"lost {names}"
        names = format_names(
            member.peer.name
            for member in ready_workers
            if self._has_missed_step(member, generation, initial_workers)
        )
        return f"{names} missed steps that the script's state depends on" if names else None

    def _has_missed_step(
        self, worker: Member, generation: int, initial_workers: Collection[PeerId]
    ) -> bool:
        if worker.sequential_requirement is None or self._required_step is None:
            return False
        jump_generation, jump_step = worker.sequential_requirement.last_jump
        if jump_generation == generation:
            return jump_step > self._required_step
        return worker.peer.peer_id not in initial_workers  # It has yet to start its first step.


def _may_restart_script(worker: Member, generation: int) -> bool:
    """Return whether its script still follows the rollback to `generation`, without waiting."""
    # A single heartbeat may fall into the short wait for the generation's first parameters.
    is_waiting = all(
        item and item.generation == generation and item.is_script_waiting
        for item in (worker.previous_heartbeat, worker.heartbeat)
    )
    has_finished = worker.finish is not None and worker.finish.generation == generation
    return not (worker.entered_generation == generation or is_waiting or has_finished)
