#!/usr/bin/env python3
"""Writes keys with distinct long namespaces, moves them, and compacts. CONTROL=1 puts the long part into the name."""

import json
import os

from key_load import get_peak_resident_mib, read_summary, start_cluster, start_load
from routed_cluster import IS_CONTROL

MEMORY_LIMIT_MIB, PADDING = 256, "x" * 3900
KEYS = {"namespace": f"/registry/pods/#{PADDING}/a", "type": f"/registry/t#{PADDING}/a"}
SCOPE = os.environ.get("SCOPE", "namespace")
key = f"/registry/pods/default/#{PADDING}" if IS_CONTROL else KEYS[SCOPE]
cluster = start_cluster("csg,csg,csg", "shards: 2\nsettings: {min_retention: 0s}", MEMORY_LIMIT_MIB)
cluster.run_kshard("move pods --to 1", 60).check_returncode()
read_summary("puts", start_load(1, f"-key={key} -requests=49000 -clients=16 -duration=90s"))
print("peak resident MiB after the puts:", get_peak_resident_mib(cluster))
cluster.run_kshard("move pods --to 2", 90).check_returncode()
print("peak resident MiB after the move:", get_peak_resident_mib(cluster))
revision = json.loads(cluster.run_client("etcdctl put /registry/pods/a/b c -w json").stdout)["header"]["revision"]
cluster.run_client(f"etcdctl compact {revision}").check_returncode()
read_summary("probe", start_load(1, "-key=/registry/pods/a/b -duration=15s -interval=50ms"))
peaks = get_peak_resident_mib(cluster)
print(f"expected at most {MEMORY_LIMIT_MIB} MiB resident after the compaction, got {peaks}")
os._exit(1 if max(peaks.values()) > MEMORY_LIMIT_MIB else 0)
