#!/usr/bin/env python3
"""P8: a spare storage node of zone b is removed while zone c has no power. Zone b fails, and zone c returns.

Zones a and c are a healthy majority and must serve. CONTROL=1 does not remove the node, which fails with its zone.
"""

import time

from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until


def require_command(cluster: Cluster, arguments: str) -> None:
    if not wait_until(lambda: cluster.run_kshard(arguments, 20) is not None, 30):
        raise TimeoutError(f"kshard {arguments} fails: {cluster.run_kshard('status')}")


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys((4, 5, 6, 8), "storage") | {10: "gateway"}
    settings = "balancer: false, dead_node_timeout: 30m"
    cluster = Cluster(roles, zones={node: "abc"[(node - 1) % 3] for node in roles}, settings=settings)
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    time.sleep(12)
    (spare_node,) = {5, 8} - set(cluster.get_status()["shards"][-1]["replicas"])
    cluster.stop_nodes(3, 6)
    cluster.clear_shared_memory(3, 6)
    time.sleep(80)
    if not IS_CONTROL:
        require_command(cluster, f"node drain {spare_node}")
        cluster.stop_nodes(spare_node)
        require_command(cluster, f"node remove {spare_node}")
    time.sleep(15)
    if not wait_until(lambda: cluster.put_value("without-zone-c"), 10):
        raise TimeoutError("no put succeeds without zone c")
    cluster.stop_nodes(*({2, 5, 8} & set(cluster.processes)))
    cluster.start_nodes(3, 6)
    longest_stall = cluster.measure_longest_stall(45)
    print(*cluster.find_in_log(3, ".*WARN.*")[-2:], sep="\n")
    return longest_stall < 15


run_scenario(check_availability)
