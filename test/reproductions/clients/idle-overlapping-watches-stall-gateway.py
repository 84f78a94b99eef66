#!/usr/bin/env python3
"""Idle watches on overlapping ranges must not stall a gateway's event loop. In the control, the ranges are disjoint."""

import http.client
import subprocess
import time

from gateway_cluster import (
    GATEWAY,
    IS_CONTROL,
    METRICS_BASE_PORT,
    Cluster,
    run_scenario,
)

WATCH_COUNT = 30_000  # The limit of a gateway with 512 MiB is 32,768.


def get_liveness_status() -> int:
    connection = http.client.HTTPConnection("127.0.0.1", METRICS_BASE_PORT + GATEWAY, timeout=10)
    connection.request("GET", "/livez")
    return connection.getresponse().status


def check_liveness() -> tuple[bool, str]:
    end_format = "a%06dz" if IS_CONTROL else "z%06d"
    with Cluster(512):
        watcher = subprocess.Popen(
            [
                "range-watches",
                f"-watches={WATCH_COUNT}",
                "-start=/registry/secrets/a%06d",
                f"-end=/registry/secrets/{end_format}",
            ]
        )
        deadline, statuses = time.monotonic() + 80, []
        while time.monotonic() < deadline:
            statuses.append(get_liveness_status())
            time.sleep(1)
        assert watcher.poll() is None, watcher.returncode
        watcher.kill()
        return (
            503 not in statuses,
            f"expected no 503 from /livez, got {statuses.count(503)} of {len(statuses)}",
        )


run_scenario(check_liveness)
