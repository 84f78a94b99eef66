#!/usr/bin/env python3
"""Lists one page of 500 keys in PART_COUNT parts, through a gateway that is ROUND_TRIP_MS from all other nodes.

CONTROL=1 omits the split.
"""

import os

from key_load import read_summary, start_cluster, start_load
from routed_cluster import IS_CONTROL

PART_COUNT = int(os.environ.get("PART_COUNT", "400"))
ROUND_TRIP_MS = int(os.environ.get("ROUND_TRIP_MS", "40"))
GATEWAY, KEY_COUNT = 7, 500
cluster = start_cluster("c,c,c,s,s,s,g", "shards: 8")
read_summary("puts", start_load(GATEWAY, f"-key=/registry/pods/#/pod -requests={KEY_COUNT} -clients=16"))
if not IS_CONTROL:
    bounds = [f"--at-key /registry/pods/{1 + index * KEY_COUNT // PART_COUNT:08}/" for index in range(1, PART_COUNT)]
    cluster.run_kshard(f"split /registry/pods {' '.join(bounds)}", 120).check_returncode()
for node in set(cluster.roles) - {GATEWAY}:
    cluster.set_link(node, GATEWAY, ROUND_TRIP_MS // 2)
    cluster.set_link(GATEWAY, node, ROUND_TRIP_MS // 2)
lists = read_summary("lists", start_load(GATEWAY, "-operation=list -key=/registry/pods/ -requests=2"))
limit_seconds = 10 + 20 * ROUND_TRIP_MS / 1000
print(f"expected each page within {limit_seconds} s, got {lists['max_latency']:.1f} s")
os._exit(1 if lists["max_latency"] > limit_seconds else 0)
