#!/usr/bin/env python3
"""An undo restores 16 Secrets of 250 kB. tc limits the link to the gateway to RATE, which is 500kbit by default.

The transfer then needs 67 s, so the undo must succeed. CONTROL=1 omits the rate limit.
"""

import os
import subprocess

from migration_harness import IS_CONTROL, Cluster, run_etcdctl, run_test

PREFIX, RATE = "/registry/secrets/shop/", os.environ.get("RATE", "500kbit")
SHAPING_COMMANDS = [
    "tc qdisc add dev lo root handle 1: htb",
    f"tc class add dev lo parent 1: classid 1:1 htb rate {RATE}",
    f"tc qdisc add dev lo parent 1:1 tbf rate {RATE} burst 16k latency 300ms",
    "tc filter add dev lo parent 1: protocol ip u32 match ip dport 21051 0xffff flowid 1:1",
]


def test_undo() -> bool:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = Cluster()
    for index in range(16):
        assert run_etcdctl(cluster.endpoints, "put", f"{PREFIX}{index}", value=os.urandom(250_000))
    assert cluster.run_kshard("backup", "before.backup") == 0
    assert run_etcdctl(cluster.endpoints, "del", PREFIX, "--prefix")
    for command in [] if IS_CONTROL else SHAPING_COMMANDS:
        subprocess.run(command.split(), check=True)
    exit_status = cluster.run_kshard("restore", "before.backup", "--namespace=shop", endpoints="127.0.0.1:21051")
    subprocess.run(["tc", "-s", "class", "show", "dev", "lo"], check=True)
    return exit_status == 0


run_test(test_undo)
