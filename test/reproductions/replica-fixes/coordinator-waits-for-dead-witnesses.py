#!/usr/bin/env python3
"""P8: coordinator 3 and storage node 6 of zone c fail. Node 8 joins zone b, and node 5 of that zone fails.

Over a minute later, coordinator 1 fails and coordinator 3 returns with its boot record. Most coordinators, most replicas
and storage nodes of two zones run, so the cluster must serve. CONTROL=1 stops coordinator 3 only after those changes.
"""

import re
import time
from pathlib import Path

from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until

SILENCE_SECONDS = 75  # Exceeds the minute after which a storage node is no witness.


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys((4, 5, 6, 8), "storage") | {10: "gateway"}
    cluster = Cluster(roles, zones={node: "abc"[(node - 1) % 3] for node in roles}, settings="dead_node_timeout: 1m")
    cluster_file = Path("cluster.yaml")
    complete_text = cluster_file.read_text()
    cluster_file.write_text(re.sub(r".*id: 8,.*\n", "", complete_text))
    cluster.start_nodes(*(set(roles) - {8}))
    cluster.wait_until_safe()
    time.sleep(12)
    cluster.stop_nodes(*((6,) if IS_CONTROL else (3, 6)))
    time.sleep(SILENCE_SECONDS)
    cluster_file.write_text(complete_text)
    cluster.start_nodes(8)
    if not wait_until(lambda: set(cluster.get_status()["shards"][-1]["replicas"]) == {4, 5, 8}, 40):
        raise TimeoutError("node 8 has no replica after 40 s")
    time.sleep(3)
    cluster.stop_nodes(5)
    time.sleep(SILENCE_SECONDS)
    if IS_CONTROL:
        cluster.stop_nodes(3)
    if not wait_until(lambda: cluster.put_value("before"), 15):
        raise TimeoutError("no put succeeds with coordinators 1 and 2")
    cluster.stop_nodes(1)
    cluster.start_nodes(3)
    longest_stall = cluster.measure_longest_stall(75)
    print(*cluster.find_in_log(3, ".*WARN.*")[-2:], sep="\n")
    return longest_stall < 15


run_scenario(check_availability)
