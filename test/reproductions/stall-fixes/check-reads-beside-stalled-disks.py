#!/usr/bin/env python3
"""The disks of all storage nodes stall. Shard 1 has only reads, and its leader also has a replica of the busy shard 2.

The followers of shard 1 stall DELAY_SECONDS later, so its leader starts a transfer. The control does not stall them.
"""

import os
import time

from key_load import get_leader, read_summary, start_load
from routed_cluster import IS_CONTROL, run_shell
from stalled_leader import start_disk_cluster

FAULT_SECONDS, MAX_GAP_SECONDS = 25, 5
cluster = start_disk_cluster("c,c,c,s,s,s,s,s,g", "shards: 1")
cluster.run_kshard("balancer off").check_returncode()  # It would move the leader before the fault.
spare_nodes = set(cluster.list_nodes("s")) - set(cluster.get_status()["shards"][0]["replicas"])
busy_nodes = [get_leader(cluster, 1), *spare_nodes]
for command in f"shard add --nodes {','.join(map(str, busy_nodes))}", "move events --to 2":
    cluster.run_kshard(command, 30).check_returncode()
cluster.run_client("etcdctl put /registry/pods/a/a value").check_returncode()
time.sleep(float(os.environ.get("IDLE_SECONDS", "10")))
gateway, flags = cluster.list_nodes("g")[0], f"-interval=100ms -duration={FAULT_SECONDS + 8}s"
keys = {"put": "/registry/events/a/#", "get": "/registry/pods/a/a", "list": "/registry/pods/"}
loads = {name: start_load(gateway, f"-operation={name} -key={key} {flags}") for name, key in keys.items()}
time.sleep(4)
stalled_nodes = busy_nodes if IS_CONTROL else cluster.list_nodes("s")
print(f"{time.strftime('%T')}: stalling {stalled_nodes}; shard 1 has leader {get_leader(cluster, 1)}")
try:
    run_shell("".join(f"fsfreeze -f disk-{node} & " for node in busy_nodes) + "wait")
    time.sleep(float(os.environ.get("DELAY_SECONDS", "4")))
    run_shell("".join(f"fsfreeze -f disk-{node} & " for node in stalled_nodes if node not in busy_nodes) + "wait")
    time.sleep(FAULT_SECONDS)
    print(cluster.run_kshard("status").stdout)
finally:
    run_shell("; ".join(f"fsfreeze -u disk-{node}" for node in stalled_nodes))
gaps = {name: read_summary(name, load)["max_gap"] for name, load in loads.items()}
run_shell("grep transferring node-*.log >&2 || true")
max_gap = max(gaps["get"], gaps["list"])
print(f"expected at most {MAX_GAP_SECONDS} s between successful reads of shard 1, got {max_gap:.1f} s")
os._exit(int(max_gap > MAX_GAP_SECONDS))
