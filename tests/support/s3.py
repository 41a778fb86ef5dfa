"""A real S3 server (MinIO) on loopback, and an environment whose clients can reach only that."""

import contextlib
import os
import subprocess
import urllib.request
from pathlib import Path
from typing import Self

import s3fs

from ltps.launcher.addresses import LOOPBACK_HOST
from tests.support.jobs import wait_until
from tests.support.ports import find_free_tcp_port


class S3Server:
    def __init__(self, directory: Path) -> None:
        self.port = find_free_tcp_port()
        self.endpoint = f"http://{LOOPBACK_HOST}:{self.port}"
        self.access_key, self.secret_key = f"id{os.urandom(8).hex()}", os.urandom(16).hex()
        self.environment = {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": self.access_key,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "no_proxy": LOOPBACK_HOST,
        }
        self._directory = directory

    def __enter__(self) -> Self:
        command = ["minio", "server", "--quiet", f"--address={LOOPBACK_HOST}:{self.port}"]
        command += [f"--certs-dir={self._directory}/certificates", f"{self._directory}/data"]
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self._directory),
            "MINIO_ROOT_USER": self.access_key,
            "MINIO_ROOT_PASSWORD": self.secret_key,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }
        with open(self._directory / "minio.log", "wb") as log:
            self._process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        with contextlib.ExitStack() as cleanup:
            cleanup.push(self)
            wait_until(self._is_ready, timeout_s=60)
            cleanup.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._process.kill()
        self._process.wait()

    def open_client(self) -> s3fs.S3FileSystem:
        return s3fs.S3FileSystem(
            endpoint_url=self.endpoint,
            key=self.access_key,
            secret=self.secret_key,
            use_listings_cache=False,
            skip_instance_cache=True,
        )

    def _is_ready(self) -> bool:
        assert self._process.poll() is None, (self._directory / "minio.log").read_text()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"{self.endpoint}/minio/health/cluster"):
            return True
        return False
