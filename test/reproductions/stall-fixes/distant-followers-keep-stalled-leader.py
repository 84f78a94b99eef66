#!/usr/bin/env python3
"""The disk of a shard's leader stalls while all links between nodes have a round trip of 1.1 s.

The control has a round trip of 0.9 s.
"""

import itertools
import os
import time

from key_load import get_leader, read_summary, start_load
from routed_cluster import IS_CONTROL, run_shell
from stalled_leader import STALL_LIMIT_SECONDS, start_disk_cluster

FAULT_SECONDS, DELAY_MS = 50, int(os.environ.get("DELAY_MS", "450" if IS_CONTROL else "550"))
cluster = start_disk_cluster("c,c,c,s,s,s,g", "shards: 1")
for source, target in itertools.permutations(cluster.roles, 2):
    cluster.set_link(source, target, DELAY_MS // 2)
time.sleep(3)
leader = get_leader(cluster, 1)
for source, target in itertools.permutations(cluster.roles, 2):
    cluster.set_link(source, target, DELAY_MS, loss_percent=int(os.environ.get("LOSS_PERCENT", "0")))
time.sleep(5)
flags = f"-key=/registry/pods/a/# -clients=8 -interval=100ms -duration={FAULT_SECONDS + 8}s"
load = start_load(cluster.list_nodes("g")[0], flags)
time.sleep(8)
print(f"{time.strftime('%T')}: stalling the disk of node {leader}")
try:
    run_shell(f"fsfreeze -f disk-{leader}")
    time.sleep(FAULT_SECONDS)
finally:
    run_shell(f"fsfreeze -u disk-{leader}")
max_gap, limit = read_summary("puts", load)["max_gap"], STALL_LIMIT_SECONDS + 20 * DELAY_MS / 500
run_shell("grep -hE 'transferring|speed' node-*.log | sort | uniq -f 1 | cut -c 17-220 >&2")
print(f"expected at most {limit:.0f} s between successful puts, got {max_gap:.1f} s")
os._exit(int(max_gap > limit))
