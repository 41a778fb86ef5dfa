"""The launcher's network endpoint: a coordinator client that also ships and collects logs."""

import math
import threading
import time

from ltps.control.messages import RestartExpected, UnownedStoresRejected
from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.launcher.earlier_files import RelaunchError
from ltps.launcher.launch import Launch
from ltps.launcher.log_service import POLL_INTERVAL_S, LogService
from ltps.launcher.log_shipping import LogAcknowledgment, LogBatch
from ltps.launcher.output import print_error
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId

NOTICE_DELAY_S = 3.0
RESOLUTION_INTERVAL_S = 1.0


class LauncherNode(CoordinatorClient):
    has_scripts = True

    def __init__(self, context: NodeContext, launch: Launch, logs: LogService) -> None:
        super().__init__(context, is_collector=launch.coordinator_address is not None)
        self.host_run = launch.request.host_run
        if launch.request.restart_id:
            self._send_persistent(RestartExpected())
        self._launch = launch
        self._logs = logs
        self._notice_time = time.monotonic() + NOTICE_DELAY_S
        self._resolution_time = self._notice_time

    @property
    def may_apply_stop_time(self) -> bool:
        identity = self.run_identity
        if not (identity and identity.history_id):
            return False  # The stores may hold a run whose model this launch must not export.
        # A stop would skip the final script code, which may be what has failed.
        return identity.repeated_step is None or (self.step or 0) > identity.repeated_step

    def _complete_registration(self, identity: Peer) -> None:
        if self.identity is None and not self._launch.is_whole_cluster:
            print_error(
                f"joined the job from {self._launch.connection.host} in site {identity.site}"
            )
        super()._complete_registration(identity)

    def is_leader_silent(self, timeout_count: float = 1) -> bool:
        return self._clock.has_elapsed(self._reply_time, timeout_count)

    def is_cut_off_from_coordinators(self) -> bool:
        """A standby answers within about one failure timeout, with its lease or without etcd."""
        return self.is_leader_silent(2) and self._metadata_error is None

    def is_leader_lost(self) -> bool:
        """A host without a coordinator waits for another host's, which may have to restart."""
        if not (self._is_collector or self._is_refused):
            return self.is_leader_stalled()
        return self.is_leader_silent(3)

    def is_leader_stalled(self) -> bool:
        cluster = self._context.config.cluster
        return self.is_leader_silent(cluster.stall_timeout_s / cluster.failure_timeout_s)

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if isinstance(message, LogBatch | LogAcknowledgment):
            self._logs.handle_message(source, message)
        elif isinstance(message, UnownedStoresRejected):
            raise RelaunchError(None)
        else:
            super().handle_message(source, message, now)

    def _resolve_coordinators(self) -> None:
        self._launch.connection.resolve_coordinators()
        self._resolution_time = time.monotonic() + RESOLUTION_INTERVAL_S

    def poll(self, now: float) -> float:
        launch, timer = self._launch, min(super().poll(now), now + POLL_INTERVAL_S)
        collectors = [] if launch.is_whole_cluster else self.collectors
        self._logs.poll_logs([peer.peer_id for peer in collectors], bool(self.job_outcome))
        if launch.is_whole_cluster:
            return timer
        if self.identity is None and now >= self._notice_time:
            self._notice_time = math.inf
            addresses = ", ".join(
                f"{host}:{port}" for host, port in self._context.coordinator_addresses
            )
            print_error(f"waiting for a coordinator with the same secret at {addresses} (UDP)")
        if self.is_leader_silent() and now >= self._resolution_time:
            self._resolution_time = math.inf
            threading.Thread(target=self._resolve_coordinators, daemon=True).start()
        return timer
