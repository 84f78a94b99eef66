#!/usr/bin/env python3
"""Clients that read large objects slowly must not fail the calls of a client with one call at a time. The control omits them."""

import subprocess
import time

from gateway_cluster import IS_CONTROL, Cluster, get_parameter, run_scenario


def check_responses() -> tuple[bool, str]:
    worker_flag = f"-workers={get_parameter('WORKER_COUNT', 40)}"
    with Cluster(get_parameter("LIMIT_MIB", 512)):
        other_client = ["transfer-client", "-types=pods", "-namespace=other"]
        subprocess.run(["transfer-client", worker_flag], check=True)
        subprocess.run(other_client, check=True)
        readers = []
        for _ in range(0 if IS_CONTROL else get_parameter("READER_COUNT", 24)):
            readers.append(
                subprocess.Popen(
                    [
                        "transfer-client",
                        "-operation=get",
                        worker_flag,
                        f"-read-rate={get_parameter('READ_RATE', 500_000)}",
                        "-duration=60s",
                        "-quiet",
                    ]
                )
            )
            time.sleep(0.5)
        probes = [
            subprocess.Popen(
                [
                    *other_client,
                    f"-operation={operation}",
                    "-duration=30s",
                    "-interval=200ms",
                ]
            )
            for operation in ("get", "conflict")
        ]
        exit_status = max(probe.wait() for probe in probes)
        for reader in readers:
            reader.kill()
        assert exit_status in (0, 1), exit_status
        return exit_status == 0, "expected 0 failed calls in the namespace other"


run_scenario(check_responses)
