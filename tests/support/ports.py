"""Selects ports for the TCP servers that tests start, such as etcd."""

import socket

from ltps.launcher.addresses import LOOPBACK_HOST, find_free_port


def find_free_tcp_port():
    """`find_free_port` probes only UDP, and another program may listen on the same TCP port."""
    while True:
        port = find_free_port()
        with socket.socket() as probe:
            try:
                probe.bind((LOOPBACK_HOST, port))
            except OSError:
                continue
        return port
