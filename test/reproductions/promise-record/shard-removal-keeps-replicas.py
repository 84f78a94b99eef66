#!/usr/bin/env python3
"""Removes shards without a fault, on three nodes that are ROUND_TRIP_MS apart. CONTROL=1 first moves the keys away."""

import itertools
import os
import subprocess
import time
from pathlib import Path

from routed_cluster import IS_CONTROL, Cluster, get_host

ROUND_TRIP_MS, SHARD_COUNT = int(os.environ.get("ROUND_TRIP_MS", "30")), 6
cluster = Cluster("csg,csg,csg", f"shards: {SHARD_COUNT}")
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
for index in range(40):
    command = ["etcdctl", "--endpoints", f"{get_host(1)}:2379", "put", f"/registry/secrets/default/secret-{index}"]
    subprocess.run(command, input=os.urandom(256 << 10), stdout=subprocess.DEVNULL, check=True)
for source, target in itertools.permutations(cluster.roles, 2):
    cluster.set_link(source, target, ROUND_TRIP_MS // 2)
for prefix in "events", "leases", "pods":
    cluster.run_kshard(f"move {prefix} --to 1", 60).check_returncode()
for shard in range(2, SHARD_COUNT + 1):
    cluster.run_kshard(f"move secrets --to {shard}", 60).check_returncode()
    if IS_CONTROL:
        cluster.run_kshard("move secrets --to 1", 60).check_returncode()
        time.sleep(2)
    cluster.run_kshard(f"shard remove {shard}", 60).check_returncode()
time.sleep(10)
print(cluster.run_kshard("status").stdout.splitlines()[-1])
kept_bytes = {
    str(directory): sum(path.stat().st_size for path in directory.rglob("*"))
    for directory in sorted(Path().glob("disk-*/data/removed-shard-*"))
}
print(f"expected no replica of a removed shard, got {kept_bytes}")
os._exit(1 if kept_bytes else 0)
