#!/usr/bin/env python3
"""The links of the only gateway have an MTU of 1500, DELAY_MS each way and LOSS_PERCENT, and are cut for 6 s."""

import os
import time

from key_load import read_summary, start_load
from routed_cluster import Cluster, run_shell

GATEWAY = 7
DELAY_MS, LOSS_PERCENT = int(os.environ.get("DELAY_MS", "400")), int(os.environ.get("LOSS_PERCENT", "0"))


def set_gateway_links(loss_percent: int) -> None:
    for node in range(1, GATEWAY):
        cluster.set_link(node, GATEWAY, DELAY_MS, 0, loss_percent)
        cluster.set_link(GATEWAY, node, DELAY_MS, 0, loss_percent)


cluster = Cluster("c,c,c,s,s,s,g", "shards: 1")
for device, prefix in cluster.prefixes.items():
    run_shell(f"{prefix} ip link set tun{device} mtu 1500")
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
stall_seconds = 0.0
for _ in range(2):
    start_load(GATEWAY, "-key=/registry/pods/a/c -duration=6s -timeout=1s -interval=100ms")
    set_gateway_links(100)
    time.sleep(6)
    set_gateway_links(LOSS_PERCENT)
    puts = start_load(GATEWAY, "-key=/registry/pods/a/b -duration=20s -interval=100ms")
    stall_seconds = max(stall_seconds, read_summary("puts", puts)["max_gap"])
limit_seconds = 10 + 40 * DELAY_MS / 1000
print(f"expected a put every {limit_seconds} s, waited {stall_seconds:.1f} s")
os._exit(int(stall_seconds > limit_seconds))
