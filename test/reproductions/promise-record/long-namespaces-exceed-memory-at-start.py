#!/usr/bin/env python3
"""Puts one key with a long namespace 4,000 times on each shard, and restarts. CONTROL=1 uses a long name instead."""

import os
import signal

from key_load import get_peak_resident_mib, read_summary, start_cluster, start_load
from routed_cluster import IS_CONTROL

MEMORY_LIMIT_MIB, SHARD_COUNT, PADDING = 256, int(os.environ.get("SHARD_COUNT", "16")), "x" * 4000
cluster = start_cluster("csg,csg,csg", f"shards: {SHARD_COUNT}", MEMORY_LIMIT_MIB)
for shard in range(1, SHARD_COUNT + 1):
    cluster.run_kshard(f"move /registry/type{shard}/ --to {shard}", 60).check_returncode()
    key = f"/registry/type{shard}/" + (f"a/{PADDING}" if IS_CONTROL else f"{PADDING}/a")
    read_summary(f"shard {shard}", start_load(1, f"-key={key} -requests=4000 -clients=16"))
print("peak resident MiB after the puts:", get_peak_resident_mib(cluster))
for _ in range(2):
    cluster.stop_nodes(*cluster.roles, signal_number=signal.SIGTERM)
    cluster.start_nodes(*cluster.roles)
    is_safe, peaks = cluster.wait_until_safe(40), get_peak_resident_mib(cluster)
    print(
        f"expected at most {MEMORY_LIMIT_MIB} MiB resident after a start without load, got {peaks}; is_safe={is_safe}"
    )
os._exit(1 if max(peaks.values()) > MEMORY_LIMIT_MIB else 0)
