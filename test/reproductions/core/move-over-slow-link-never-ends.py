#!/usr/bin/env python3
"""MV2, LV11: the source does not slow its writers if a chunk takes over 0.5 s."""

import os
import time

from two_site_cluster import IS_CONTROL, Cluster, run_scenario

ROUND_TRIP_SECONDS = float(os.environ.get("ROUND_TRIP_SECONDS", "0.7"))
# The control writes less than the copy transfers over the same link.
WRITER_COUNT, VALUE_BYTES = 60 if IS_CONTROL else 400, 15000


def check_move() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage")
    roles |= {4: "storage", 5: "storage", 6: "storage", 7: "gateway"}
    cluster = Cluster(roles, {4, 5, 6}, "balancer: false")
    cluster.start_nodes(*roles)
    cluster.wait_until_ready()
    cluster.run_kshard("shard add --nodes 1,2,3")
    cluster.run_kshard("shard add --nodes 4,5,6")
    cluster.run_kshard("move pods --to 2")
    cluster.round_trip_seconds.value = ROUND_TRIP_SECONDS
    cluster.start_writers(WRITER_COUNT, 1, VALUE_BYTES)
    time.sleep(3)
    cluster.run_kshard("move pods --to 3 --no-wait")
    start_time = time.monotonic()
    while time.monotonic() - start_time < 120:
        time.sleep(8)
        status = cluster.get_status()
        moves = [(move["id"], move["phase"], move["copied_bytes"] >> 20) for move in status.get("moves") or []]
        written_mib = cluster.put_count.value * VALUE_BYTES >> 20
        print(
            f"{time.monotonic() - start_time:.0f} s: {written_mib} MiB written; moves (ID, phase, MiB copied): {moves}"
        )
        if any(span["shard"] == 3 for span in status.get("spans", [])):
            return True
    print(cluster.run_kshard("status").partition("PROBLEMS")[2])
    return False


run_scenario(check_move)
