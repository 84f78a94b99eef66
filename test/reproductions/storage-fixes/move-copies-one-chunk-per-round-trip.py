#!/usr/bin/env python3
"""MV2: each chunk of a move waits for a follower's checksum, so the copy stays below 4 MiB/s."""

import os
import time

from site_cluster import IS_CONTROL, Cluster, run_scenario

ROUND_TRIP_SECONDS = float(os.environ.get("ROUND_TRIP_SECONDS", "0.05"))
KEY_COUNT, VALUE_BYTES, MIN_MIB_PER_SECOND = 7000, 15000, 4
SETTINGS = os.environ.get("SETTINGS", "move_bytes_per_second: 8388608")


def check_move() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, {2: 2, 3: 3}, f"balancer: false, {SETTINGS}", 4)
    cluster.start_nodes(*roles)
    cluster.wait_until_ready()
    source, destination = cluster.find_shards_with_same_leader()
    cluster.run_kshard(f"move pods --to {source}")
    cluster.put_keys("/registry/pods/stored/pod-", KEY_COUNT, VALUE_BYTES)
    cluster.round_trip_seconds.value = 0 if IS_CONTROL else ROUND_TRIP_SECONDS
    time.sleep(2)
    start_time = time.monotonic()
    cluster.run_kshard(f"move pods --to {destination} --no-wait")
    rate = 0.0
    for _ in range(10):
        time.sleep(2)
        for move in cluster.get_status().get("moves") or []:
            rate = move["copied_bytes"] / 2**20 / (time.monotonic() - start_time)
            print(f"move {move['id']}: {move['copied_bytes'] >> 20} MiB copied")
    if not rate:
        raise RuntimeError(f"no move has copied_bytes: {cluster.run_kshard('status')}")
    print(f"expected at least {MIN_MIB_PER_SECOND} MiB/s, got {rate:.2f} MiB/s")
    return rate >= MIN_MIB_PER_SECOND


run_scenario(check_move)
