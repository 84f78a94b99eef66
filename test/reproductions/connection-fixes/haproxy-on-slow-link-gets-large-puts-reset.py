#!/usr/bin/env python3
"""Large puts must succeed through HAProxy on a link of 1 MB/s. The control has no rate limit."""

from link_cluster import IS_CONTROL, Cluster, get_parameter, run_scenario


def check_puts() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, dict.fromkeys(roles, 2))
    cluster.start_node(4, limit_mib=get_parameter("LIMIT_MIB", 1024))
    cluster.start_remaining_nodes()
    cluster.start_haproxy()
    flags = f"-size=800000 -workers={get_parameter('PUT_COUNT', 20)} -namespaces={get_parameter('NAMESPACE_COUNT', 20)}"
    if not IS_CONTROL:
        cluster.bytes_per_second.value = get_parameter("BYTES_PER_SECOND", 1_000_000)
    return cluster.run_client(f"{flags} -warmup-delay=100ms")


run_scenario(check_puts)
