#!/usr/bin/env python3
"""LV1, LV11: lists go only to a near replica that is still copying its snapshot."""

import shutil
import time

from two_site_cluster import IS_CONTROL, Cluster, run_scenario, wait_until

ROUND_TRIP_SECONDS = 0.7 if IS_CONTROL else 0.8
KEY = "/registry/pods/probe/a"


def check_lists() -> bool:
    roles = {1: "coordinator, storage", 2: "coordinator, storage"}
    roles |= {3: "coordinator, gateway", 4: "storage", 5: "gateway"}
    cluster = Cluster(roles, {1, 2, 3})
    cluster.start_nodes(*roles)
    cluster.wait_until_ready()
    writers = cluster.start_writers(16, 0, 15000)
    if not wait_until(lambda: cluster.put_count.value >= 4000, 120):
        raise TimeoutError("put_count is below 4000 after 120 s")
    writers.kill()
    cluster.round_trip_seconds.value = ROUND_TRIP_SECONDS
    time.sleep(10)
    cluster.processes[4].kill()
    cluster.processes[4].wait()
    shutil.rmtree("data-4")
    cluster.start_nodes(4)
    results = []
    for arguments in (f"put {KEY} x", f"get {KEY}", f"get {KEY} --prefix") * 3:
        start_time = time.monotonic()
        results.append(cluster.run_etcdctl(arguments, 30))
        duration = time.monotonic() - start_time
        print(f"{arguments}: succeeded={results[-1]} after {duration:.1f} s")
    return all(results)


run_scenario(check_lists)
