#!/usr/bin/env python3
"""P8: the only storage node of zone c fails while coordinator 1 is down. That one returns after 80 s, and coordinator 3 stops.

80 s later zone b fails, and coordinator 3 returns. Zone a has a majority of the shard, and must serve.
With ROLLING=1, coordinators 1 and 2 instead restart briefly, 30 s before coordinator 3 stops. The control omits the restarts.
"""

import os
import time

from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until

IS_ROLLING = bool(os.environ.get("ROLLING"))


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys((4, 5, 6, 7), "storage") | {10: "gateway"}
    settings = "balancer: false, dead_node_timeout: 1m"
    cluster = Cluster(roles, zones={node: "abc"[(node - 1) % 3] for node in roles}, settings=settings)
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    time.sleep(12)
    absent_nodes = () if IS_CONTROL or IS_ROLLING else (1,)
    cluster.stop_nodes(6, *absent_nodes)
    time.sleep(44)
    for node in (1, 2):
        if IS_ROLLING and not IS_CONTROL:
            cluster.stop_nodes(node)
            cluster.start_nodes(node)
        time.sleep(3)
    time.sleep(28)
    cluster.stop_nodes(3)
    time.sleep(2)
    cluster.start_nodes(*absent_nodes)
    time.sleep(80)
    if sorted(replica_nodes := cluster.get_status()["shards"][-1]["replicas"]) != [4, 5, 7]:
        raise RuntimeError(f"the shard is on nodes {replica_nodes}, expected [4, 5, 7]")
    if not wait_until(lambda: cluster.put_value("without-zone-c"), 10):
        raise TimeoutError("no put succeeds without zone c")
    cluster.stop_nodes(2, 5)
    cluster.start_nodes(3)
    longest_stall = cluster.measure_longest_stall(45)
    for node in (1, 3):
        print(*cluster.find_in_log(node, ".*WARN.*")[-2:], sep="\n")
    return longest_stall < 15


run_scenario(check_availability)
