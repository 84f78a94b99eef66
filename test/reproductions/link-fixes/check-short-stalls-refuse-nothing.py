#!/usr/bin/env python3
"""No request may fail if the coordinators or all disks stall for 11 s, or one shard's followers for 6 s."""

import os
import signal
import time

from key_load import read_summary, start_load
from routed_cluster import Cluster, run_shell

GATEWAY = 10


def freeze_disks(nodes: list[int], seconds: float) -> None:
    run_shell("; ".join(f"fsfreeze -f disk-{node}" for node in nodes))
    time.sleep(seconds)
    run_shell("; sleep 0.4; ".join(f"fsfreeze -u disk-{node}" for node in nodes))
    time.sleep(3)


cluster = Cluster("c,c,c,s,s,s,s,s,s,g", "shards: 2", has_disks=True)
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
cluster.run_kshard("balancer off").check_returncode()
events_shard = cluster.get_status()["shards"][1]
flags = "-duration=50s -interval=300ms -clients=30"
loads = {
    f"{operation} {name}": start_load(GATEWAY, f"-operation={operation} -key=/registry/{name}/a/{suffix} {flags}")
    for name in ("pods", "events")
    for operation, suffix in (("put", "b"), ("get", "b"), ("list", ""))
}
time.sleep(2)
freeze_disks([node for node in events_shard["replicas"] if node != events_shard["leader"]], 6)
cluster.signal_nodes(signal.SIGSTOP, 1, 2, 3)
time.sleep(11)
cluster.signal_nodes(signal.SIGCONT, 1, 2, 3)
time.sleep(5)
freeze_disks(cluster.list_nodes("s"), 11)
codes = {code for name, load in loads.items() for code in read_summary(name, load)["codes"]}
print(f"expected only OK, got {codes}")
os._exit(int(codes != {"OK"}))
