#!/usr/bin/env python3
"""Kills a shard's leader at a round trip of 1 s, up to four times. CONTROL=1 kills a follower."""

import os
import time

from distant_cluster import DistantCluster
from routed_cluster import IS_CONTROL

cluster = DistantCluster("c,c,c,s,s,s,g", 1000)
for _ in range(4):
    time.sleep(20)
    print(f"a put without a fault takes {cluster.measure_stall():.1f} s")
    leader = cluster.find_leader(1)
    victim = min(set(cluster.list_nodes("s")) - {leader}) if IS_CONTROL else leader
    cluster.stop_nodes(victim)
    stall = cluster.measure_stall()
    print(f"killed node {victim}: expected a stall of at most {cluster.stall_limit} s, got {stall:.1f} s")
    if stall > cluster.stall_limit:
        os._exit(1)
    cluster.start_nodes(victim)
os._exit(0)
