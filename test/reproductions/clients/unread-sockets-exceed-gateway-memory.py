#!/usr/bin/env python3
"""Connections that stop reading the response to one Get must not take the gateway past its memory limit. The control reads them."""

import contextlib
import resource
import socket
import subprocess
import time

from gateway_cluster import (
    CLIENT_PORT,
    GATEWAY,
    IS_CONTROL,
    Cluster,
    get_parameter,
    run_scenario,
)
from http2_frames import (
    PREFACE,
    WINDOW_UPDATE,
    encode_frame,
    encode_get,
    encode_initial_window,
)

LIMIT_MIB = get_parameter("LIMIT_MIB", 256)
CONNECTION_COUNT = 12 * LIMIT_MIB  # A gateway accepts 16 per MiB.
VALUE_SIZE = 250_000


def check_memory() -> tuple[bool, str]:
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    request = (
        PREFACE
        + encode_initial_window(1 << 20)
        + encode_frame(WINDOW_UPDATE, 0, 0, (1 << 20).to_bytes(4))
        + encode_get(1, "/registry/secrets/load-0/0")
    )
    with Cluster(LIMIT_MIB) as cluster, contextlib.ExitStack() as connections:
        subprocess.run(["transfer-client", f"-size={VALUE_SIZE}"], check=True)
        for _ in range(CONNECTION_COUNT):
            connection = connections.enter_context(socket.socket())
            # The kernel sizes the send buffer by the segment size. This is that of Ethernet.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
            connection.settimeout(20)
            connection.connect(("127.0.0.1", CLIENT_PORT))
            connection.sendall(request)
            if IS_CONTROL:
                assert len(connection.makefile("rb").read(VALUE_SIZE)) == VALUE_SIZE
            time.sleep(0.003)
        time.sleep(10)
        peak_mib = cluster.get_peak_mib(GATEWAY)
        return (
            peak_mib <= LIMIT_MIB,
            f"expected at most {LIMIT_MIB} MiB, got {peak_mib} MiB",
        )


run_scenario(check_memory)
