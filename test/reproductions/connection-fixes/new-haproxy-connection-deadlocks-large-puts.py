#!/usr/bin/env python3
"""Concurrent large puts must succeed on a new connection of HAProxy. In the control, a get precedes them."""

from link_cluster import IS_CONTROL, Cluster, get_parameter, run_scenario


def check_puts() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, dict.fromkeys(roles, 2))
    cluster.start_node(4, limit_mib=get_parameter("LIMIT_MIB", 1024))
    cluster.start_remaining_nodes()
    flags = f"-size=800000 -workers={get_parameter('PUT_COUNT', 20)} -namespaces={get_parameter('NAMESPACE_COUNT', 20)}"
    if IS_CONTROL:
        flags += " -warmup-delay=100ms"
    for _ in range(5):
        proxy = cluster.start_haproxy()
        if not cluster.run_client(flags):
            return False
        proxy.kill()
        proxy.wait()
    return True


run_scenario(check_puts)
