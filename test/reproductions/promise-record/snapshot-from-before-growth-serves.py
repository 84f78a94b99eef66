#!/usr/bin/env python3
"""Starts node 1 on its snapshot from a cluster of one node. Its links to nodes 2 and 3 work after CUT_SECONDS."""

import os
import threading
import time

from grown_cluster import KEY, GrownCluster, start_etcdctl

CUT_SECONDS = float(os.environ.get("CUT_SECONDS", "3"))
cluster = GrownCluster()
cluster.restore_snapshot()
cluster.set_isolation(CUT_SECONDS > 0)
threading.Timer(CUT_SECONDS, cluster.set_isolation, [False]).start()
cluster.start_nodes(1)
reads, puts = [], {}
for index in range(60):
    reads.append(start_etcdctl(1, f"get {KEY} --print-value-only"))
    puts[f"{KEY}-{index}"] = start_etcdctl(1, f"put {KEY}-{index} value")
    time.sleep(0.002 * index)
stale_read_count = sum(read.communicate()[0].strip() == "old" for read in reads)
acknowledged_keys = {key for key, put in puts.items() if put.wait() == 0}
time.sleep(CUT_SECONDS + 5)
stored_keys = set(start_etcdctl(2, f"get --prefix {KEY} --keys-only").communicate()[0].split())
assert KEY in stored_keys
lost_count = len(acknowledged_keys - stored_keys)
print("the data directory of node 1 has", sorted(os.listdir("disk-1/data")))
print(f"expected no stale read and no lost put, got {stale_read_count} and {lost_count}")
os._exit(1 if stale_read_count or lost_count else 0)
