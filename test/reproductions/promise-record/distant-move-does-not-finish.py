#!/usr/bin/env python3
"""Moves one key over slow links while one storage node is down. CONTROL=1 uses a round trip of 0.2 s."""

import os
import time

from distant_cluster import DistantCluster
from routed_cluster import IS_CONTROL, wait_until

TIMEOUT = 120
cluster = DistantCluster("c,c,c,s,s,s,g", 200 if IS_CONTROL else 1200, shard_count=2)
cluster.stop_nodes(*map(int, os.environ.get("STOPPED_NODES", "6").split()))
cluster.measure_stall()
time.sleep(10)
source = [span["shard"] for span in cluster.initial_status["spans"] if span["start"] <= "/registry/pods/"][-1]
start_time = time.monotonic()
result = cluster.run_kshard(f"move pods --to {3 - source} --no-wait --command-timeout 60s", 70)
result.check_returncode()
has_moved = wait_until(lambda: cluster.find_log_lines("moved a span"), TIMEOUT)
cluster.measure_stall()
for line in cluster.find_log_lines("moved a span|aborting a move"):
    print(line)
end_times = [start_time] + [end_time for _, end_time in cluster.acknowledged_puts if end_time > start_time]
longest_stall = max(end_times[index] - end_times[index - 1] for index in range(1, len(end_times)))
print(f"{len(end_times) - 1} puts were acknowledged; longest stall {longest_stall:.1f} s")
print(f"expected a finished move within {TIMEOUT} s, got has_moved={has_moved}")
os._exit(0 if has_moved else 1)
