#!/usr/bin/env python3
"""The disks of the three nodes of shard 2 stall. One of them leads shard 1, whose two other nodes are healthy.

The control stalls only that leader's disk.
"""

import os

from key_load import get_leader
from routed_cluster import IS_CONTROL
from stalled_leader import check_stalled_leader, start_disk_cluster

cluster = start_disk_cluster("c,c,c,s,s,s,s,s,g", "shards: 1")
cluster.run_kshard("balancer off").check_returncode()  # It would move the leader before the fault.
spare_nodes = set(cluster.list_nodes("s")) - set(cluster.get_status()["shards"][0]["replicas"])
nodes = [get_leader(cluster, 1), *spare_nodes]
for command in f"shard add --nodes {','.join(map(str, nodes))}", "move events --to 2":
    cluster.run_kshard(command, 30).check_returncode()
os._exit(check_stalled_leader(cluster, nodes[:1] if IS_CONTROL else nodes))
