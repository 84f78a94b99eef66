#!/usr/bin/env python3
"""Moves 100 MiB to a near shard, from a shard whose replicas are ROUND_TRIP_MS apart. CONTROL=1 omits the delay.

DISTANT_DESTINATION=1 delays the links between the replicas of the destination instead.
"""

import itertools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from routed_cluster import IS_CONTROL, Cluster, get_host

ROUND_TRIP_MS = 0 if IS_CONTROL else int(os.environ.get("ROUND_TRIP_MS", "300"))
KEY_COUNT, VALUE_BYTES, MIN_MEBIBYTES_PER_SECOND, TIMEOUT = 400, 256 << 10, 4, 100


def put_key(index: int) -> None:
    command = ["etcdctl", "--endpoints", f"{get_host(1)}:2379", "put", f"/registry/pods/default/pod-{index}"]
    subprocess.run(command, input=os.urandom(VALUE_BYTES), stdout=subprocess.DEVNULL, check=True)


cluster = Cluster("cg,c,c,s,s,s,s,s,s", "shards: 2\nsettings: {balancer: false}")
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
cluster.run_kshard("move pods --to 1").check_returncode()
with ThreadPoolExecutor(4) as pool:
    list(pool.map(put_key, range(KEY_COUNT)))
source_nodes, destination_nodes = (shard["replicas"] for shard in cluster.get_status()["shards"])
assert not set(source_nodes) & set(destination_nodes)
distant_nodes = destination_nodes if os.environ.get("DISTANT_DESTINATION") else source_nodes
for source, target in itertools.permutations(distant_nodes, 2):
    cluster.set_link(source, target, ROUND_TRIP_MS // 2)
time.sleep(10)
start_time = time.monotonic()
has_moved = cluster.run_kshard("move pods --to 2", TIMEOUT).returncode == 0
duration = time.monotonic() - start_time
moves = cluster.get_status().get("moves") or []
rate = (KEY_COUNT * VALUE_BYTES if has_moved else sum(move["copied_bytes"] for move in moves)) / duration / 2**20
for path in Path().glob("node-*.log"):
    for line in path.read_text().splitlines():
        if "moved a span" in line or "aborting a move" in line:
            print(line)
print(f"expected {MIN_MEBIBYTES_PER_SECOND} MiB/s, got {rate:.2f}; has_moved={has_moved} after {duration:.0f} s")
os._exit(0 if rate >= MIN_MEBIBYTES_PER_SECOND else 1)
