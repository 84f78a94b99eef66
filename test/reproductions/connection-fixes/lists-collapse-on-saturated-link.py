#!/usr/bin/env python3
"""Lists of 54 MB must end within 60 s over a link of 2 MB/s from the storage nodes. The control sends them in series."""

from link_cluster import IS_CONTROL, Cluster, run_scenario


def check_lists() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, dict.fromkeys((1, 2, 3), 2), shard_count=8)
    cluster.start_remaining_nodes()
    types = [f"type{index}" for index in range(60)]
    types_flag = f"-types={','.join(types)}"
    assert cluster.run_client(f"{types_flag} -size=50000 -workers={18 * len(types)}")
    cluster.bytes_per_second.value = 2_000_000
    if IS_CONTROL:
        return all(cluster.run_client(f"-types={name} -operation=list -timeout=5s") for name in types)
    return cluster.run_client(f"{types_flag} -operation=list -workers={len(types)} -timeout=60s")


run_scenario(check_lists)
