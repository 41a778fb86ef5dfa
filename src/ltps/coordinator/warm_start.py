"""Selects the launcher that serves `job.initial_state` or `job.initial_checkpoint`."""

from ltps.checkpoint.format import CheckpointId
from ltps.checkpoint.replication import PartLocation, Replica
from ltps.checkpoint.warm_start.offer import WarmStartOffer
from ltps.checkpoint.warm_start.plan import get_patch_name
from ltps.control.warm_start_messages import InspectWarmStart, WarmStartInspected
from ltps.coordinator.cluster import Cluster
from ltps.coordinator.errors import JobError, RecoveryBlockedError
from ltps.coordinator.member import Member
from ltps.exchange.assignment import ExitCode


class WarmStartSelection:
    """Asks every host what it has, and then has one of them match its copy to the model."""

    def __init__(self, cluster: Cluster, generation: int) -> None:
        self._cluster = cluster
        self._generation = generation
        self._offers: dict[Member, WarmStartOffer | None] = {}
        self.provider: Member | None = None

    def handle_offer(self, member: Member, message: WarmStartInspected) -> None:
        if message.generation == self._generation and member in self._offers:
            self._offers[member] = message.offer

    def advance_selection(self) -> bool:
        """Return whether the shards can load their initial values."""
        if not self._cluster.config.job.has_warm_start():
            return True
        for member, offer in self._offers.items():
            if offer and offer.error and (offer.is_fatal or member is self.provider):
                suffix = f" (on {_describe_host(member)})" if len(self._offers) > 1 else ""
                raise JobError(ExitCode.INVALID_INPUT, offer.error + suffix)
        if self.provider:
            if not self.provider.is_responsive:
                raise RecoveryBlockedError(f"{_describe_host(self.provider)} failed")
            offer = self._offers[self.provider]
            if offer and offer.is_ready:
                self._cluster.catalog.update_run(parent=offer.parent)
            return bool(offer and offer.is_ready)
        if offers := self._collect_offers():
            self.provider = self._select_provider(offers)
            request = InspectWarmStart(self._generation, self._cluster.model)
            self._cluster.membership.send_message(self.provider, request)
        return False

    def describe_wait(self) -> str | None:
        offer = self._offers[self.provider] if self.provider else None
        if not self._offers or (offer and offer.is_ready):
            return None
        return f"a host is still reading {self._cluster.config.job.describe_warm_start()}"

    def locate_patches(self, parts: list[str]) -> dict[str, PartLocation]:
        if self.provider is None:
            return {}
        patch_id, replicas = CheckpointId(self._generation, 0), [Replica(self.provider.peer, None)]
        return {
            name: PartLocation(patch_id, name, None, replicas)
            for name in map(get_patch_name, parts)
        }

    def _collect_offers(self) -> dict[Member, WarmStartOffer]:
        """Return the offers once every running host has made one."""
        membership = self._cluster.membership
        members = [member for member in membership.members.values() if member.is_responsive]
        for member in members:
            if member.peer.role == "launcher" and member not in self._offers:
                self._offers[member] = None
                membership.send_message(member, InspectWarmStart(self._generation, None))
        offers = {member: offer for member in members if (offer := self._offers.get(member))}
        host_ids = {member.slot.host_id for member in offers}
        return offers if all(member.slot.host_id in host_ids for member in members) else {}

    def _select_provider(self, offers: dict[Member, WarmStartOffer]) -> Member:
        is_file = self._cluster.config.job.initial_state is not None
        holders = {
            (offer.content_id if is_file else offer.fingerprint): member
            for member, offer in offers.items()
        }
        holders.pop(None, None)
        if len(holders) > 1:
            first, second, *_ = map(_describe_host, holders.values())
            raise JobError(
                ExitCode.INVALID_INPUT,
                f"{self._cluster.config.job.describe_warm_start()} differs between {first} and "
                f"{second}; remove the outdated copy, since one host's copy suffices",
            )

        def rank_offer(member: Member) -> tuple[CheckpointId, bool, bool, bool]:
            offer = offers[member]
            return offer.version, offer.has_failed, offer.error is None, offer.has_path

        # If the newest checkpoint is incomplete everywhere, an older one does not replace it.
        provider = max(offers, key=rank_offer)
        if (error := offers[provider].error) is None:
            return provider
        settings, members = self._cluster.config.cluster, self._cluster.membership.members.values()
        process_count = sum(member.peer.role in ("server", "worker") for member in members)
        if process_count < settings.worker_count + settings.get_server_count():
            raise RecoveryBlockedError(error, ExitCode.INVALID_INPUT)
        raise JobError(ExitCode.INVALID_INPUT, error)


class WarmStartCheck:
    """A selection that precedes the grant with which `--restart` erases the stores."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.selection = WarmStartSelection(cluster, generation=0)

    def require_warm_start(self) -> None:
        """Raise JobError if the source is unusable, and RecoveryBlockedError until it is read."""
        try:
            is_ready = self.selection.advance_selection()
        except RecoveryBlockedError:
            self.selection.provider = None
            raise
        if not is_ready:
            raise RecoveryBlockedError(self.selection.describe_wait() or "no launcher is running")


def _describe_host(launcher: Member) -> str:
    return f"host {launcher.peer.address[0]} ({launcher.peer.name}, site {launcher.peer.site})"
