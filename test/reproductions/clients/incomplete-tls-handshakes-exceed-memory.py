#!/usr/bin/env python3
"""Connections without a certificate that stop inside their ClientHello must not take a node past its memory limit.

The control sends 100 bytes of a ClientHello of 512 bytes on each connection.
"""

import contextlib
import resource
import socket
import time

from gateway_cluster import (
    CLIENT_PORT,
    GATEWAY,
    IS_CONTROL,
    PEER_BASE_PORT,
    Cluster,
    get_parameter,
    run_scenario,
)

LIMIT_MIB = get_parameter("LIMIT_MIB", 256)
CONNECTION_COUNT = 15 * LIMIT_MIB  # A gateway accepts 16 per MiB.


def encode_partial_hello() -> bytes:
    declared_size, sent_size = (512, 100) if IS_CONTROL else (65536, 65500)
    message = b"\x01" + declared_size.to_bytes(3) + bytes(sent_size)
    fragments = [message[offset : offset + 16384] for offset in range(0, len(message), 16384)]
    return b"".join(b"\x16\x03\x01" + len(fragment).to_bytes(2) + fragment for fragment in fragments)


def send_partial_hellos(port: int) -> None:
    data = encode_partial_hello()
    with contextlib.ExitStack() as connections:
        for _ in range(CONNECTION_COUNT):
            connection = connections.enter_context(socket.create_connection(("127.0.0.1", port), timeout=20))
            with contextlib.suppress(ConnectionError):
                connection.sendall(data)
        time.sleep(4)


def check_memory() -> tuple[bool, str]:
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    with Cluster(LIMIT_MIB, has_tls=True) as cluster:
        send_partial_hellos(CLIENT_PORT)
        send_partial_hellos(PEER_BASE_PORT + 1)
        gateway_mib, storage_mib = (
            cluster.get_peak_mib(GATEWAY),
            cluster.get_peak_mib(1),
        )
        message = f"expected at most {LIMIT_MIB} MiB, got {gateway_mib} MiB on the gateway and {storage_mib} MiB on storage node 1"
        return max(gateway_mib, storage_mib) <= LIMIT_MIB, message


run_scenario(check_memory)
