#!/usr/bin/env python3
"""Asks an idle cluster whether a node may stop, while one follower is ROUND_TRIP_MS away. CONTROL=1 sets 300 ms."""

import os
import time

from routed_cluster import IS_CONTROL, Cluster

ROUND_TRIP_MS = 300 if IS_CONTROL else int(os.environ.get("ROUND_TRIP_MS", "900"))
cluster = Cluster("cg,c,c,s,s,s,s", "shards: 1\nsettings: {balancer: false}")
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
shard = cluster.get_status()["shards"][0]
distant_node = min(set(shard["replicas"]) - {shard["leader"]})
for node in set(cluster.roles) - {distant_node}:
    cluster.set_link(node, distant_node, ROUND_TRIP_MS // 2)
    cluster.set_link(distant_node, node, ROUND_TRIP_MS // 2)
time.sleep(15)
result = cluster.run_kshard("status --wait-until-safe 45s", 60)
print(f"expected status 0, got {result.returncode}: {result.stderr}")
os._exit(int(result.returncode != 0))
