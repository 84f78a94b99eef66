#!/usr/bin/env python3
"""P8: a spare storage node of zone c fails. Coordinators 1 and 2 restart after 50 s, and the zone loses power after 95 s.

Zone b fails, and zone c returns without the spare node. Zones a and c must serve. The control omits the restarts.
"""

import time

from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys((4, 5, 6, 9), "storage") | {10: "gateway"}
    settings = "balancer: false, dead_node_timeout: 30m"
    cluster = Cluster(roles, zones={node: "abc"[(node - 1) % 3] for node in roles}, settings=settings)
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    time.sleep(12)
    (spare_node,) = {6, 9} - set(cluster.get_status()["shards"][-1]["replicas"])
    returning_nodes = {3, 6, 9} - {spare_node}
    cluster.stop_nodes(spare_node)
    time.sleep(47)
    for node in (1, 2):
        if not IS_CONTROL:
            cluster.stop_nodes(node)
            cluster.start_nodes(node)
        time.sleep(3)
    time.sleep(42)
    cluster.stop_nodes(*returning_nodes)
    cluster.clear_shared_memory(*returning_nodes)
    time.sleep(80)
    if not wait_until(lambda: cluster.put_value("without-zone-c"), 10):
        raise TimeoutError("no put succeeds without zone c")
    cluster.stop_nodes(2, 5)
    cluster.start_nodes(*returning_nodes)
    longest_stall = cluster.measure_longest_stall(45)
    print(*cluster.find_in_log(3, ".*WARN.*")[-2:], sep="\n")
    return longest_stall < 15


run_scenario(check_availability)
