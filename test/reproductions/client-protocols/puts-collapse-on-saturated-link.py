#!/usr/bin/env python3
"""Puts of 18 MB must succeed over a link of 2 MB/s to the storage nodes, and delay no small put by 10 s. The control sends them in series."""

from link_cluster import IS_CONTROL, Cluster, get_parameter, run_scenario


def check_puts() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, dict.fromkeys((1, 2, 3), 2), shard_count=8)
    cluster.start_remaining_nodes()
    types = [f"type{index}" for index in range(get_parameter("PUTS", 20))]
    concurrent_flags = f"-size=900000 -types={','.join(types)} -workers={len(types)}"
    assert cluster.run_client(concurrent_flags)
    cluster.bytes_per_second.value = get_parameter("BYTES_PER_SECOND", 2_000_000)
    small_puts = cluster.start_client(
        "-types=leases -namespace=small -size=100 -duration=25s -interval=100ms -max-latency=10s"
    )
    if IS_CONTROL:
        is_correct = all(cluster.run_client(f"-size=900000 -types={name}") for name in types)
    else:
        is_correct = cluster.run_client(concurrent_flags)
    return small_puts.wait() == 0 and is_correct


run_scenario(check_puts)
