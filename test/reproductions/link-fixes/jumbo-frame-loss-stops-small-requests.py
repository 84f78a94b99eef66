#!/usr/bin/env python3
"""With an MTU of 9001, all links between nodes drop packets above 8500 bytes. Clients get and put 100 bytes.

TRIGGER=list sends one list of 100 KB with a timeout of 3 s. TRIGGER=restart restarts the storage nodes one at a time.
The control does neither.
"""

import os
import signal
import time

from gateway_stall import STALL_LIMIT_SECONDS, is_ready
from jumbo_cluster import drop_large_packets, start_jumbo_cluster
from key_load import read_summary, start_load
from routed_cluster import IS_CONTROL

GATEWAY = 7
trigger = "" if IS_CONTROL else os.environ.get("TRIGGER", "restart")
cluster = start_jumbo_cluster("c,c,c,s,s,s,g", "shards: 1")
read_summary("initial puts", start_load(GATEWAY, "-key=/registry/pods/a/# -requests=50 -value-bytes=2000"))
for node in cluster.roles:
    drop_large_packets(cluster, node, list(range(1, node)), 8500)
flags = "-key=/registry/leases/a/b -duration=45s -timeout=5s -interval=100ms"
loads = {operation: start_load(GATEWAY, f"-operation={operation} {flags}") for operation in ("get", "put")}
time.sleep(3)
if trigger == "list":
    read_summary("list", start_load(GATEWAY, "-operation=list -key=/registry/pods/ -requests=1 -timeout=3s"))
for node in cluster.list_nodes("s") if trigger == "restart" else []:
    cluster.stop_nodes(node, signal_number=signal.SIGTERM)
    cluster.start_nodes(node)
    time.sleep(4)
summaries = [read_summary(operation, load) for operation, load in loads.items()]
stall_seconds = max(summary["max_gap"] for summary in summaries)
print(f"expected a success every {STALL_LIMIT_SECONDS} s, waited {stall_seconds:.1f} s; is_ready={is_ready(GATEWAY)}")
os._exit(int(stall_seconds > STALL_LIMIT_SECONDS))
