#!/usr/bin/env python3
"""Writes once a second at a round trip of 1.2 s, with one of three replicas down. CONTROL=1 uses 0.2 s."""

import itertools
import os
import time

from distant_cluster import DistantCluster
from routed_cluster import IS_CONTROL

cluster = DistantCluster("cs,cs,cs,g", 200 if IS_CONTROL else 1200, shard_count=4)
cluster.stop_nodes(3)
cluster.measure_stall()
time.sleep(20)
start_time, initial_count = time.monotonic(), len(cluster.find_log_lines("is_leader=false"))
time.sleep(150)
end_times = [end_time for _, end_time in cluster.acknowledged_puts if end_time > start_time]
longest_stall = max(end - start for start, end in itertools.pairwise([start_time, *end_times, time.monotonic()]))
print(f"{len(cluster.find_log_lines('is_leader=false')) - initial_count} leaderships ended in 150 s without a fault")
print(f"expected a stall of at most {cluster.stall_limit} s, got {longest_stall:.1f} s")
os._exit(int(longest_stall > cluster.stall_limit))
