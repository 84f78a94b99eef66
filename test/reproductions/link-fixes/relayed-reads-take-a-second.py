#!/usr/bin/env python3
"""The links between the only gateway and the storage nodes are cut, so coordinators relay. Reads start 8 s later.

The control cuts only the link to the leader.
"""

import os
import time

from key_load import get_leader, read_summary, start_cluster, start_load
from routed_cluster import IS_CONTROL

GATEWAY, DURATION_SECONDS, MAX_MEAN_SECONDS = 7, 20, 0.25
cluster = start_cluster("c,c,c,s,s,s,g", "shards: 1")
read_summary("before", start_load(GATEWAY, "-key=/registry/pods/a/b -requests=1"))
for node in [get_leader(cluster, 1)] if IS_CONTROL else cluster.list_nodes("s"):
    cluster.set_link(node, GATEWAY, loss_percent=100)
    cluster.set_link(GATEWAY, node, loss_percent=100)
puts = start_load(GATEWAY, f"-key=/registry/leases/a/b -interval=100ms -duration={8 + DURATION_SECONDS}s")
time.sleep(8)
reads = start_load(GATEWAY, f"-operation=get -key=/registry/pods/a/b -interval=20ms -duration={DURATION_SECONDS}s")
mean_seconds = DURATION_SECONDS / read_summary("reads", reads)["codes"].get("OK", 1)
read_summary("puts", puts)
print(f"expected a read every {MAX_MEAN_SECONDS} s, got one every {mean_seconds:.2f} s")
os._exit(int(mean_seconds > MAX_MEAN_SECONDS))
