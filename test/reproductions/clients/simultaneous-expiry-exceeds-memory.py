#!/usr/bin/env python3
"""The expiry of many watched keys in one second must not take a node past its memory limit. The control has short keys and long values."""

import subprocess

from gateway_cluster import IS_CONTROL, NODES, Cluster, get_parameter, run_scenario

LIMIT_MIB = get_parameter("LIMIT_MIB", 256)


def check_memory() -> tuple[bool, str]:
    size_flags = ["-key-padding=0", "-value-size=4000"] if IS_CONTROL else []
    with Cluster(LIMIT_MIB) as cluster:
        client = subprocess.Popen(
            ["expiring-keys", *size_flags],
            stdout=subprocess.PIPE,
            text=True,
        )
        assert client.stdout
        print(
            client.stdout.readline().strip(),
            "with peaks of",
            [cluster.get_peak_mib(node) for node in NODES],
        )
        print(client.stdout.readline().strip())
        assert client.wait() == 0, client.returncode
        peaks = [cluster.get_peak_mib(node) for node in NODES]
        return max(peaks) <= LIMIT_MIB, f"expected at most {LIMIT_MIB} MiB on each node, got {peaks}"


run_scenario(check_memory)
