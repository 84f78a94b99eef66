#!/usr/bin/env python3
"""An idle gateway must accept a burst of large puts from a distant client. The control has no delay."""

from link_cluster import IS_CONTROL, Cluster, get_parameter, run_scenario


def check_puts() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, dict.fromkeys(roles, 2), mtu=60000)
    cluster.start_node(4, limit_mib=get_parameter("LIMIT_MIB", 256))
    cluster.start_remaining_nodes()
    if not IS_CONTROL:
        cluster.round_trip_seconds.value = get_parameter("ROUND_TRIP_MS", 500) / 1000
    return cluster.run_client(
        f"-size={get_parameter('VALUE_SIZE', 750_000)} -workers={get_parameter('WORKER_COUNT', 25)}"
        f" -namespaces={get_parameter('NAMESPACE_COUNT', 1)}"
    )


run_scenario(check_puts)
