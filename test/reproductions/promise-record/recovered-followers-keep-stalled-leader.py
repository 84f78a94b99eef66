#!/usr/bin/env python3
"""The disk of each follower stalls three times for 5 s. Then the leader's disk stalls. No two stalls overlap.

In the control, only one follower has the earlier stalls.
"""

import os

from key_load import get_leader, start_load
from routed_cluster import IS_CONTROL, run_shell, wait_until
from stalled_leader import check_stalled_leader, start_disk_cluster

cluster = start_disk_cluster(os.environ.get("LAYOUT", "c,c,c,s,s,s,g"), "shards: 1")
leader = get_leader(cluster, 1)
followers = [node for node in cluster.list_nodes("s") if node != leader]
start_load(cluster.list_nodes("g")[0], "-key=/registry/leases/a/a -interval=100ms")
for _ in range(3):
    wait_until(lambda: not any(node.get("slow_resource") for node in cluster.get_status()["nodes"]), 30)
    for follower in followers[:1] if IS_CONTROL else followers:
        run_shell(f"fsfreeze -f disk-{follower}; sleep 5; fsfreeze -u disk-{follower}; sleep 2")
print("safe before the leader's stall:", cluster.wait_until_safe(5))
os._exit(check_stalled_leader(cluster, [leader]))
