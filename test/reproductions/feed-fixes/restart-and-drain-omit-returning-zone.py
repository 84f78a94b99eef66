#!/usr/bin/env python3
"""P8: zone c loses power. After 80 s coordinators 1 and 2 restart in turn, and the spare storage node of zone d is drained.

Zone b fails, and zone c returns. Zones a and c must serve. The control omits the restarts. RESTARTED_NODES selects them.
"""

import os
import time

from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys((4, 5, 6, 7), "storage") | {10: "gateway"}
    zones = {node: "abc"[(node - 1) % 3] for node in roles} | {7: "d"}
    cluster = Cluster(roles, zones=zones, settings="balancer: false, dead_node_timeout: 30m")
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    time.sleep(12)
    if sorted(replica_nodes := cluster.get_status()["shards"][-1]["replicas"]) != [4, 5, 6]:
        raise RuntimeError(f"the shard is on nodes {replica_nodes}, expected [4, 5, 6]")
    cluster.stop_nodes(3, 6)
    cluster.clear_shared_memory(3, 6)
    time.sleep(80)
    for node in map(int, os.environ.get("RESTARTED_NODES", "1,2").split(",")):
        if not IS_CONTROL:
            cluster.stop_nodes(node)
            cluster.start_nodes(node)
        time.sleep(8)
    if cluster.run_kshard("node drain 7", 30) is None:
        raise RuntimeError("node drain 7 has failed")
    time.sleep(75)
    if not wait_until(lambda: cluster.put_value("without-zone-c"), 10):
        raise TimeoutError("no put succeeds without zone c")
    cluster.stop_nodes(2, 5)
    cluster.start_nodes(3, 6)
    longest_stall = cluster.measure_longest_stall(45)
    print(*cluster.find_in_log(3, ".*WARN.*")[-2:], sep="\n")
    return longest_stall < 15


run_scenario(check_availability)
