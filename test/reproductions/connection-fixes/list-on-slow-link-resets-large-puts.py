#!/usr/bin/env python3
"""A list on a slow link must not fail the large puts of its connection (P9). The control has no list."""

import time

from link_cluster import IS_CONTROL, Cluster, get_parameter, run_scenario


def check_puts() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, dict.fromkeys(roles, 2))
    cluster.start_node(4, limit_mib=get_parameter("LIMIT_MIB", 1024))
    cluster.start_remaining_nodes()
    assert cluster.run_client("-size=20000 -workers=400 -namespace=listed")
    cluster.round_trip_seconds.value = 0.02
    cluster.bytes_per_second.value = 100_000_000
    list_flag = "" if IS_CONTROL else "-background-list=/registry/secrets/listed-0/"
    put_count = get_parameter("PUT_COUNT", 16)
    client = cluster.start_client(
        f"-size={get_parameter('VALUE_SIZE', 800_000)} -workers={put_count} -namespaces={put_count} {list_flag}"
    )
    time.sleep(8)
    cluster.bytes_per_second.value = get_parameter("BYTES_PER_SECOND", 1_000_000)
    return client.wait() == 0


run_scenario(check_puts)
