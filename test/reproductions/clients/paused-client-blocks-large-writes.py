#!/usr/bin/env python3
"""A client that is paused during its uploads must not fail the writes of another. The control kills it instead."""

import signal
import subprocess
import time

from gateway_cluster import IS_CONTROL, Cluster, get_parameter, run_scenario


def check_writes() -> tuple[bool, str]:
    size_flag = f"-size={get_parameter('VALUE_SIZE', 1_400_000)}"
    with Cluster(get_parameter("LIMIT_MIB", 1024)):
        uploader = subprocess.Popen(
            [
                "transfer-client",
                size_flag,
                f"-workers={get_parameter('WORKER_COUNT', 60)}",
                "-namespaces=60",
                "-duration=5s",
            ]
        )
        time.sleep(2)
        uploader.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        time.sleep(1)
        command = [
            "transfer-client",
            size_flag,
            "-types=configmaps",
            "-namespace=other",
            "-duration=65s",
            "-interval=1s",
        ]
        exit_status = subprocess.run(command, check=False).returncode
        uploader.kill()
        assert exit_status in (0, 1), exit_status
        return exit_status == 0, "expected 0 failed puts of the second client"


run_scenario(check_writes)
