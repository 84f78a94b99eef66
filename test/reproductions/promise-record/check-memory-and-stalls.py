#!/usr/bin/env python3
"""Loads Pods with the key-load flags in the arguments, and checks resident memory and stalls in each later operation."""

import json
import os
import shutil
import sys
import time

from key_load import get_leader, get_peak_resident_mib, read_summary, start_cluster, start_load

MEMORY_LIMIT_MIB, STALL_LIMIT, PROBE_SECONDS = 256, 10, 12
header = f"shards: {os.environ.get('SHARD_COUNT', '4')}\nsettings: {{min_retention: 0s}}"
cluster = start_cluster("csg,csg,csg", header, MEMORY_LIMIT_MIB)
cluster.run_kshard("move pods --to 1", 60).check_returncode()


def run_step(step: str) -> None:
    if step == "load":
        read_summary(step, start_load(2, " ".join(sys.argv[1:])))
    elif step == "list":
        read_summary(step, start_load(2, "-operation=list -key=/registry/pods/ -clients=200 -duration=5s"))
    elif step in ("kill", "wipe"):
        cluster.stop_nodes(node := max(get_leader(cluster, 1), 2))
        if step == "wipe":
            shutil.rmtree(f"disk-{node}/data")
        cluster.start_nodes(node)
        print(f"is_safe={cluster.wait_until_safe(60)}")
    elif step == "split":
        print(cluster.run_kshard("split pods --parts 4", 90).stderr[-200:])
    elif step == "delete":
        print(cluster.run_client("etcdctl del --prefix /registry/pods/ --command-timeout 90s", 90).stdout)
    else:
        header = json.loads(cluster.run_client("etcdctl get /registry/health -w json").stdout)["header"]
        cluster.run_client(f"etcdctl compact {header['revision']}").check_returncode()


has_violation = False
for step in "load", "list", "kill", "split", "wipe", "delete", "compact":
    start_time = time.time()
    probe = start_load(1, f"-key=/registry/secrets/a/b -duration={PROBE_SECONDS}s -interval=50ms")
    run_step(step)
    stall_seconds, peaks = read_summary("probe", probe)["max_gap"], get_peak_resident_mib(cluster)
    print(f"{step}: {time.time() - start_time:.0f} s, peak resident MiB {peaks}")
    has_violation |= stall_seconds > STALL_LIMIT or max(peaks.values()) > MEMORY_LIMIT_MIB
os._exit(int(has_violation))
