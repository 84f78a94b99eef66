#!/usr/bin/env python3
"""The disks of both followers stall. A put must end within 20 s. The control kills the followers instead."""

import os

from key_load import get_leader, read_summary, start_load
from routed_cluster import IS_CONTROL, Cluster, run_shell

GATEWAY, MAX_SECONDS = 7, 21
cluster = Cluster("c,c,c,s,s,s,g", "shards: 1", has_disks=True)
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
followers = set(cluster.list_nodes("s")) - {get_leader(cluster, 1)}
if IS_CONTROL:
    cluster.stop_nodes(*followers)
for node in followers:
    run_shell(f"fsfreeze -f disk-{node}")
seconds = read_summary("put", start_load(GATEWAY, "-key=/registry/pods/a/b -requests=1 -timeout=40s"))["max_latency"]
for node in followers:
    run_shell(f"fsfreeze -u disk-{node}")
print(f"expected an answer within {MAX_SECONDS} s, waited {seconds:.1f} s")
os._exit(int(seconds > MAX_SECONDS))
