#!/usr/bin/env python3
"""Large puts that fill a link must stall for at most 10 s if the gateway's connections are reset. The control omits the reset."""

import time

from link_cluster import IS_CONTROL, Cluster, get_parameter, run_scenario, run_shell


def check_puts() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, dict.fromkeys((1, 2, 3), 2), shard_count=8)
    cluster.start_remaining_nodes()
    types = [f"type{index}" for index in range(get_parameter("PUTS", 24))]
    flags = f"-size=900000 -types={','.join(types)} -workers={len(types)}"
    assert cluster.run_client(flags)
    cluster.bytes_per_second.value = get_parameter("BYTES_PER_SECOND", 8_000_000)
    large_puts = cluster.start_client(f"{flags} -duration=28s -max-latency=10s")
    time.sleep(8)
    if not IS_CONTROL:
        run_shell("ss -K -t state established dst 10.2.0.0/16 >/dev/null")
    return large_puts.wait() == 0


run_scenario(check_puts)
