"""The launcher's network endpoint: a coordinator client that also ships and collects logs."""

import functools
import math
import threading
import time

from ltps.coordinator.launcher_session import CoordinatorClient
from ltps.launcher.launch import Launch
from ltps.launcher.log_shipping import LogAcknowledgment, LogBatch, LogCollector, LogShipper
from ltps.launcher.output import print_error
from ltps.link.interfaces import Message, NodeContext, Peer, PeerId, Priority

NOTICE_DELAY_S = 3.0
RESOLUTION_INTERVAL_S = 1.0


class LauncherNode(CoordinatorClient):
    def __init__(self, context: NodeContext, launch: Launch) -> None:
        super().__init__(context, launch.is_collector)
        self._launch = launch
        self._log_collector = LogCollector(
            launch.output_directory, context.config.logs.get_max_bytes(), launch.faults
        )
        self._log_shippers: dict[PeerId, LogShipper] = {}
        self._notice_time = time.monotonic() + NOTICE_DELAY_S
        self._resolution_time = self._notice_time
        self._is_draining_logs = False
        self.are_logs_drained = launch.is_whole_cluster

    def _complete_registration(self, identity: Peer) -> None:
        if self.identity is None and not self._launch.is_whole_cluster:
            print_error(
                f"joined the job from {self._launch.connection.host} in site {identity.site}"
            )
        super()._complete_registration(identity)

    @property
    def is_leader_running(self) -> bool:
        return not self._clock.has_elapsed(self._reply_time)

    def drain_logs(self, now: float) -> None:
        """Ship the remaining lines; all of this host's nodes have exited."""
        self._is_draining_logs = True

    def handle_message(self, source: PeerId, message: Message, now: float) -> None:
        if isinstance(message, LogBatch):
            self._send_log_message(
                source, self._log_collector.store_batch(source, message, now), now
            )
        elif not isinstance(message, LogAcknowledgment):
            super().handle_message(source, message, now)
        elif shipper := self._log_shippers.get(source):
            shipper.handle_acknowledgment(message, now)

    def _send_log_message(self, destination: PeerId, message: Message, now: float) -> None:
        if destination == self._network.peer_id:
            self.handle_message(destination, message, now)
        else:
            self._network.send_message(destination, message, Priority.BULK)

    def _resolve_coordinators(self) -> None:
        self._launch.connection.resolve_coordinators()
        self._resolution_time = time.monotonic() + RESOLUTION_INTERVAL_S

    def poll(self, now: float) -> float:
        launch, timer = self._launch, super().poll(now)
        if launch.is_whole_cluster:
            return timer
        if self.identity is None and now >= self._notice_time:
            self._notice_time = math.inf
            addresses = ", ".join(
                f"{host}:{port}" for host, port in self._context.coordinator_addresses
            )
            print_error(f"waiting for a coordinator with the same secret at {addresses} (UDP)")
        if not self.is_leader_running and now >= self._resolution_time:
            self._resolution_time = math.inf
            threading.Thread(target=self._resolve_coordinators, daemon=True).start()
        collector_ids = [peer.peer_id for peer in self.collectors]
        collector_ids += [self._network.peer_id] if launch.is_collector else []
        for peer_id in collector_ids:
            if peer_id not in self._log_shippers:
                send_batch = functools.partial(self._send_log_message, peer_id)
                shipper = LogShipper(launch.log_directory, launch.faults, send_batch, now)
                self._log_shippers[peer_id] = shipper
        shippers = self._log_shippers.values()
        for shipper in shippers:
            timer = min(timer, shipper.poll(now, self._is_draining_logs))
        self.are_logs_drained = self._is_draining_logs and not (
            any(shipper.is_active(now) for shipper in shippers)
            or (self.job_outcome and self._log_collector.is_active(now))
        )
        return timer
