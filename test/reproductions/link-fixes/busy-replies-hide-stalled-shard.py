#!/usr/bin/env python3
"""The disks of two followers of the Events shard stall, while 200 clients put small values and some put large ones.

A put that starts 14 s later must be refused at once. The control omits the large values.
"""

import os
import time

from key_load import read_summary, start_load
from routed_cluster import IS_CONTROL, Cluster, run_shell

GATEWAY = 10
LARGE_PUT_FLAGS = f"-clients={os.environ.get('CLIENTS', '25')} -value-bytes={os.environ.get('VALUE_BYTES', '200000')}"
cluster = Cluster("c,c,c,s,s,s,s,s,s,g,g,g,g", "shards: 2", has_disks=True)
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
cluster.run_kshard("balancer off").check_returncode()
events_shard = cluster.get_status()["shards"][1]
followers = [node for node in events_shard["replicas"] if node != events_shard["leader"]]
read_summary("before", start_load(GATEWAY, "-key=/registry/events/a/# -requests=10"))
for node in followers:
    run_shell(f"fsfreeze -f disk-{node}")
flags = "-duration=35s -interval=200ms"
loads = {
    "healthy shard": start_load(GATEWAY, f"-key=/registry/pods/a/# {flags}"),
    "small puts": start_load(GATEWAY, f"-key=/registry/events/b/# -clients=200 {flags}"),
    "reads": start_load(GATEWAY, f"-operation=get -key=/registry/events/a/00000001 {flags}"),
}
for node in [] if IS_CONTROL else reversed(cluster.list_nodes("g")):
    time.sleep(0.7)  # The other gateways fill the leader's backlog first.
    loads[f"large puts on {node}"] = start_load(node, f"-key=/registry/events/c/# {LARGE_PUT_FLAGS} {flags}")
time.sleep(14)
late_puts = read_summary("late puts", start_load(GATEWAY, "-key=/registry/events/d/# -clients=100 -requests=100"))
for node in followers:
    run_shell(f"fsfreeze -u disk-{node}")
for name, load in loads.items():
    read_summary(name, load)
held_count = 100 - late_puts["codes"].get("ResourceExhausted", 0)
print(f"expected the gateway to hold at most 8 of 100 late puts, got {held_count}")
os._exit(int(held_count > 8))
