#!/usr/bin/env python3
"""With an MTU of 9001, one link drops packets above 8500 bytes: that between the leaders of a move's two shards.

The control drops more: all packets above 1500 bytes.
"""

import os
import time

from jumbo_cluster import drop_large_packets, start_jumbo_cluster
from key_load import get_leader, read_summary, start_load
from routed_cluster import IS_CONTROL

TIMEOUT_SECONDS = 100
cluster = start_jumbo_cluster("c,c,c,s,s,s,s,s,s,g", "shards: 2")
cluster.run_kshard("balancer off").check_returncode()
read_summary("puts", start_load(10, "-key=/registry/pods/a/# -requests=50 -value-bytes=2000"))
drop_large_packets(cluster, get_leader(cluster, 1), [get_leader(cluster, 2)], 1500 if IS_CONTROL else 8500)
start_time = time.time()
result = cluster.run_kshard("move pods --to 2", TIMEOUT_SECONDS)
print(f"expected status 0 of the move, got {result.returncode} after {time.time() - start_time:.1f} s")
print("problems:", cluster.get_status().get("problems"))
os._exit(int(result.returncode != 0))
