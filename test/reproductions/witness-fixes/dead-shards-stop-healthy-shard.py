#!/usr/bin/env python3
"""P5, P8: with one coordinator down, the loss of other shards' nodes stops a shard with three healthy replicas.

CONTROL=1 keeps the coordinator.
"""

from witness_cluster import IS_CONTROL, Cluster, run_scenario


def check_availability() -> bool:
    storage_nodes = range(4, 13)
    roles = dict.fromkeys((1, 2, 3), "coordinator")
    roles |= dict.fromkeys(storage_nodes, "storage") | {13: "gateway"}
    cluster = Cluster(roles, shard_count=3)
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    if cluster.run_kshard("move /registry/pods/ --to 1", timeout=30) is None:
        raise RuntimeError("the move to shard 1 failed")
    replicas = cluster.get_status()["shards"][0]["replicas"]
    stopped_nodes = [node for node in storage_nodes if node not in replicas][:5]
    stopped_nodes += [] if IS_CONTROL else [1]
    print(f"shard 1 is on nodes {replicas}; stopping nodes {stopped_nodes}")
    cluster.stop_nodes(*stopped_nodes)
    longest_stall = cluster.measure_longest_stall(100)
    print("read:", cluster.get_value(), "status:", cluster.run_kshard("status"))
    return longest_stall < 10


run_scenario(check_availability)
