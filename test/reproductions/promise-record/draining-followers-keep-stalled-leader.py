#!/usr/bin/env python3
"""The disk of a shard's leader stalls while the drains of both followers are unfinished. The control drains one."""

import os

from key_load import get_leader
from routed_cluster import IS_CONTROL
from stalled_leader import check_stalled_leader, start_disk_cluster

cluster = start_disk_cluster("c,c,c,s,s,s,s,s,g", "shards: 1")
leader = get_leader(cluster, 1)
followers = [node for node in cluster.get_status()["shards"][0]["replicas"] if node != leader]
cluster.stop_nodes(*set(cluster.list_nodes("s")) - {leader, *followers})  # The drains wait for these spare nodes.
for node in followers[:1] if IS_CONTROL else followers:
    cluster.run_kshard(f"node drain {node} --no-wait").check_returncode()
os._exit(check_stalled_leader(cluster, [leader]))
