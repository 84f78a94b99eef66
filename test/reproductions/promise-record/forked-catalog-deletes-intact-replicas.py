#!/usr/bin/env python3
"""Runs node 1 on its snapshot from a cluster of one node while it is cut off, and then reads from the intact majority.

RESTART=1 restarts node 1 before its links return. COMPACTION_COUNT is the number of Compact calls that it gets.
"""

import json
import os
import signal
import time
from pathlib import Path

from grown_cluster import KEY, GrownCluster, start_etcdctl


def print_replica_directories() -> None:
    print(sorted(str(path) for name in ("replica-*", "fork-*") for path in Path().glob(f"disk-[23]/**/{name}")))


def read_values(moment: str) -> list[str]:
    reads = [start_etcdctl(node, f"get {KEY} --print-value-only") for node in (1, 2, 3)]
    results = [read.communicate()[0].strip() for read in reads]
    print(f"expected 'new' from all nodes {moment}, got {results}")
    return results


cluster = GrownCluster()
cluster.restore_snapshot()
cluster.set_isolation(True)
cluster.start_nodes(1)
for _ in range(int(os.environ.get("COMPACTION_COUNT", "40"))):
    if not (response := start_etcdctl(1, f"put {KEY}-other value -w json").communicate()[0]):
        break
    start_etcdctl(1, f"compact {json.loads(response)['header']['revision']}").wait()
if os.environ.get("RESTART"):
    cluster.stop_nodes(1, signal_number=signal.SIGTERM)
    cluster.start_nodes(1)
    time.sleep(2)
print_replica_directories()
cluster.set_isolation(False)
time.sleep(15)
cluster.write_cluster_file()  # All nodes share the file, and that of OLD_FILE=1 lacks nodes 2 and 3.
if cluster.processes[1].poll() is not None:
    print("node 1 has exited after its quarantine; starting it with the current file")
    cluster.start_nodes(1)
    time.sleep(5)
values = read_values("15 s after the links returned")
for node in 2, 3:
    cluster.stop_nodes(node, signal_number=signal.SIGTERM)
    cluster.start_nodes(node)
    time.sleep(5)
values += read_values("after restarts of nodes 2 and 3")
print_replica_directories()
cluster.stop_nodes(1, 2, 3)
cluster.start_nodes(2, 3)
final_value = start_etcdctl(2, f"get {KEY} --print-value-only --command-timeout 10s").communicate()[0].strip()
print(f"expected 'new' after a restart without node 1, got {final_value!r}")
os._exit(0 if {*values, final_value} == {"new"} else 1)
