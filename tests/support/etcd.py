"""A real etcd cluster on loopback."""

import contextlib
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from ltps.coordinator.metadata import MetadataError
from ltps.coordinator.metadata_etcd import EtcdMetadataStore
from ltps.launcher.addresses import LOOPBACK_HOST
from tests.support.ports import find_free_tcp_port


class EtcdCluster:
    def __init__(self, directory: Path, member_count: int = 1, options: Sequence[str] = ()) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self.options = options
        urls = [f"http://{LOOPBACK_HOST}:{find_free_tcp_port()}" for _ in range(2 * member_count)]
        self.endpoints, self._peer_urls = urls[:member_count], urls[member_count:]
        self.processes: dict[int, subprocess.Popen] = {}

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as cleanup:
            cleanup.push(self)
            for index in range(len(self.endpoints)):
                self.start_member(index)
            self.wait_until_available()
            cleanup.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        for index in list(self.processes):
            self.kill_member(index)

    def start_member(self, index: int) -> None:
        members = ",".join(f"member{i}={url}" for i, url in enumerate(self._peer_urls))
        command = [
            "etcd",
            f"--name=member{index}",
            f"--data-dir={self._directory}/etcd-{index}",
            f"--listen-client-urls={self.endpoints[index]}",
            f"--advertise-client-urls={self.endpoints[index]}",
            f"--listen-peer-urls={self._peer_urls[index]}",
            f"--initial-advertise-peer-urls={self._peer_urls[index]}",
            f"--initial-cluster={members}",
            *self.options,
        ]
        with open(self._directory / f"etcd-{index}.log", "ab") as log:
            self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_member(self, index: int) -> None:
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    def wait_until_available(self, timeout_s: float = 60) -> None:
        deadline = time.monotonic() + timeout_s
        with contextlib.closing(EtcdMetadataStore(self.endpoints, "/health")) as store:
            while time.monotonic() < deadline:
                with contextlib.suppress(MetadataError):
                    store.get_value()
                    return
                time.sleep(0.05)
        raise TimeoutError(f"etcd is unavailable after {timeout_s} s; see {self._directory}")
