#!/usr/bin/env python3
"""The disks of two followers of the Events shard stall. One gateway has its writes, and another one its lists.

The second gateway also writes to a healthy shard, so it must refuse most lists after 8 s. In the control, it has both.
"""

import os
import time

from key_load import read_summary, start_load
from routed_cluster import IS_CONTROL, Cluster, run_shell

GATEWAY, OTHER_GATEWAY = 10, 11
cluster = Cluster("c,c,c,s,s,s,s,s,s,g,g", "shards: 2", has_disks=True)
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
cluster.run_kshard("balancer off").check_returncode()
events_shard = cluster.get_status()["shards"][1]
followers = [node for node in events_shard["replicas"] if node != events_shard["leader"]]
for node in followers:
    run_shell(f"fsfreeze -f disk-{node}")
flags = "-duration=45s -interval=200ms"
start_load(GATEWAY, f"-key=/registry/pods/a/# {flags}")
start_load(GATEWAY if IS_CONTROL else OTHER_GATEWAY, f"-key=/registry/events/a/# {flags}")
time.sleep(1)
list_flags = "-operation=list -key=/registry/events/"
start_load(GATEWAY, f"{list_flags} -clients=20 {flags}")
time.sleep(14)
late_lists = read_summary("late lists", start_load(GATEWAY, f"{list_flags} -clients=100 -requests=100 -timeout=25s"))
for node in followers:
    run_shell(f"fsfreeze -u disk-{node}")
held_count = 100 - late_lists["codes"].get("ResourceExhausted", 0) - late_lists["codes"].get("OK", 0)
print(f"expected the gateway to hold at most 8 of 100 late lists, got {held_count}")
os._exit(int(held_count > 8))
