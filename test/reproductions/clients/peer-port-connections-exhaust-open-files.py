#!/usr/bin/env python3
"""Idle connections without a certificate to the peer ports must not stop the nodes. The control opens them to the metrics ports."""

import contextlib
import resource
import socket
import subprocess
import time

from gateway_cluster import (
    IS_CONTROL,
    METRICS_BASE_PORT,
    PEER_BASE_PORT,
    Cluster,
    run_scenario,
)

NODE_FILE_LIMIT = 4096


def check_nodes() -> tuple[bool, str]:
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    base_port = METRICS_BASE_PORT if IS_CONTROL else PEER_BASE_PORT
    with (
        Cluster(1024, has_tls=True, file_limit=NODE_FILE_LIMIT) as cluster,
        contextlib.ExitStack() as connections,
    ):
        writer = subprocess.Popen(
            [
                "transfer-client",
                f"-pki-directory={cluster.pki_directory}",
                "-size=100000",
                "-workers=4",
                "-interval=10ms",
                "-duration=20s",
                "-quiet",
            ]
        )
        time.sleep(1)
        for node in (1, 2, 3) * NODE_FILE_LIMIT:
            connection = connections.enter_context(socket.socket())
            connection.setblocking(False)
            connection.connect_ex(("127.0.0.1", base_port + node))
        time.sleep(10)
        writer.kill()
        exited_nodes = [node for node, process in cluster.processes.items() if process.poll() is not None]
        for node in exited_nodes:
            print(f"node {node}:", (cluster.directory / f"{node}.log").read_text()[-400:])
        return not exited_nodes, f"expected no exited node, got {exited_nodes}"


run_scenario(check_nodes)
