#!/usr/bin/env python3
"""LV10, OP4: under a steady write load, a repair on a distant spare never finishes."""

import os
import time

from two_site_cluster import IS_CONTROL, Cluster, run_scenario, wait_until

ROUND_TRIP_SECONDS = float(os.environ.get("ROUND_TRIP_SECONDS", "0.5"))
WRITER_COUNT = int(os.environ.get("WRITER_COUNT", "4"))


def check_repair() -> bool:
    roles = {1: "coordinator", 2: "coordinator", 3: "coordinator", 8: "gateway"}
    roles |= dict.fromkeys((4, 5, 6, 7), "storage")
    cluster = Cluster(roles, {7}, "dead_node_timeout: 10s")
    cluster.start_nodes(*roles)
    cluster.wait_until_ready()
    if (replicas := sorted(cluster.get_status()["shards"][0]["replicas"])) != [4, 5, 6]:
        raise RuntimeError(f"replicas is {replicas}, expected [4, 5, 6]")
    cluster.round_trip_seconds.value = 0 if IS_CONTROL else ROUND_TRIP_SECONDS
    cluster.start_writers(WRITER_COUNT, WRITER_COUNT / 2000, 100)
    time.sleep(5)
    if (put_rate := cluster.put_count.value // 5) < 300:
        raise RuntimeError(f"put_rate is {put_rate}/s, expected at least 300/s")
    print(f"{put_rate} puts/s; killing node 4")
    cluster.processes[4].kill()
    start_time = time.monotonic()
    is_repaired = wait_until(lambda: sorted(cluster.get_status()["shards"][0]["replicas"]) == [5, 6, 7], 90)
    print(f"is_repaired={is_repaired} after {time.monotonic() - start_time:.0f} s")
    print(cluster.run_kshard("status").partition("PROBLEMS")[2])
    cluster.processes[5].kill()
    is_writable = cluster.run_etcdctl("put /registry/pods/default/probe x", 19)
    print(f"after the loss of node 5: is_writable={is_writable}")
    return is_repaired and is_writable


run_scenario(check_repair)
