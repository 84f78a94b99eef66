#!/usr/bin/env python3
"""LV1: the catalog's leader loses links during continuous moves. No put may stall for 10 s, and the moves must continue.

The argument selects the links: storage, slow-successor (also storage, and the only useful successor is far), or coordinators.
"""

import itertools
import os
import random
import sys
import threading
import time
from pathlib import Path

from routed_cluster import Cluster, run_shell

RESOURCES = ("pods", "secrets")
run_shell(f"go -C {Path(__file__).parent}/../promise-record build -buildvcs=false -o $TMPDIR/bin/ ./packet-router")
cluster = Cluster("c,c,c,s,s,s,s,s,s,g", "shards: 2\nsettings: {balancer: false}")
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the cluster is not safe after 60 s")
success_times: dict[str, list[float]] = {f"{kind} {resource}": [] for kind in ("put", "move") for resource in RESOURCES}


def run_puts(resource: str) -> None:
    while True:
        if cluster.run_client(f"etcdctl put /registry/{resource}/default/object value", 2).returncode == 0:
            success_times[f"put {resource}"].append(time.monotonic())
        time.sleep(0.2)


def run_moves(resource: str) -> None:
    for shard in itertools.cycle((1, 2)):
        if cluster.run_kshard(f"move {resource} --to {shard}", 30).returncode == 0:
            success_times[f"move {resource}"].append(time.monotonic())


def set_links(sources: list[int], targets: list[int], delay_ms: int = 0, loss_percent: int = 0) -> None:
    for source, target in itertools.product(sources, targets):
        cluster.set_link(source, target, delay_ms, 0, loss_percent)
        cluster.set_link(target, source, delay_ms, 0, loss_percent)


def check_round(fault: str) -> bool:
    status = cluster.get_status()
    leader, shards = status["catalog"]["leader"], status["shards"]
    near_node, far_node = random.sample([node for node in (1, 2, 3) if node != leader], 2)
    set_links([leader], [near_node, far_node] if fault == "coordinators" else cluster.list_nodes("s"), loss_percent=100)
    if fault == "slow-successor":
        set_links([far_node], [leader, near_node], delay_ms=180)
        followers = sorted(set(cluster.list_nodes("s")) - {shard["leader"] for shard in shards})
        set_links([near_node], followers, loss_percent=100)
    start_time = time.monotonic()
    time.sleep(25)
    stalls = {}
    for name, times in success_times.items():
        boundaries = [start_time, *(value for value in times if value > start_time), time.monotonic()]
        stalls[name] = round(max(end - start for start, end in itertools.pairwise(boundaries)), 1)
    print(f"leader {leader}, near {near_node}, far {far_node}: longest stalls {stalls}")
    is_correct = all(stall < (10 if name.startswith("put") else 24) for name, stall in stalls.items())
    if not is_correct:
        print(cluster.run_kshard("status").stdout)
    set_links([1, 2, 3], list(cluster.roles))
    time.sleep(12)
    return is_correct


for function, resource in itertools.product((run_puts, run_moves), RESOURCES):
    threading.Thread(target=function, args=(resource,), daemon=True).start()
time.sleep(5)
results = [check_round(sys.argv[1]) for _ in range(5)]
os._exit(0 if all(results) else 1)
