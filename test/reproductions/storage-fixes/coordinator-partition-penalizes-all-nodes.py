#!/usr/bin/env python3
"""MV11: a partition between the coordinators and all other nodes counts as a failure of each."""

import time

from site_cluster import IS_CONTROL, Cluster, run_scenario


def check_penalties() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator") | {10: "gateway"}
    roles |= dict.fromkeys((4, 5, 6, 7), "storage")
    cluster = Cluster(roles, dict.fromkeys((1, 2, 3), 2), shard_count=4)
    cluster.start_nodes(*roles)
    cluster.wait_until_ready()
    for _ in range(3):
        cluster.drops_packets.value = not IS_CONTROL
        time.sleep(7)
        cluster.drops_packets.value = False
        time.sleep(6)
    print(cluster.run_kshard("status"))
    return not any(node.get("failure_count") for node in cluster.get_status()["nodes"])


run_scenario(check_penalties)
