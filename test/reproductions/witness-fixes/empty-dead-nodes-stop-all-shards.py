#!/usr/bin/env python3
"""P8, LV8: two dead storage nodes without replicas make the failure of one of three other nodes stop all writes.

CONTROL=1 keeps the two nodes running.
"""

from witness_cluster import ALL_ROLES, IS_CONTROL, Cluster, run_scenario


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2), "storage") | dict.fromkeys((3, 4, 5), ALL_ROLES)
    cluster = Cluster(roles)
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    for node in 1, 2:
        if cluster.run_kshard(f"node drain {node}", timeout=60) is None:
            raise RuntimeError(f"the drain of node {node} failed")
    if not IS_CONTROL:
        cluster.stop_nodes(1, 2)
    cluster.measure_longest_stall(3)
    cluster.stop_nodes(3)
    longest_stall = cluster.measure_longest_stall(30)
    print("node remove 1:", cluster.run_kshard("node remove 1"))
    return longest_stall < 10


run_scenario(check_availability)
