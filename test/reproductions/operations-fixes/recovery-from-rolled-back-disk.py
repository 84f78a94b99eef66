#!/usr/bin/env python3
"""A storage node is restored from a snapshot for a catalog recovery. One coordinator survives.

The snapshot has a key that no other disk has, so the recovered cluster must serve it.
MODE=stale keeps the disk of a node that missed that key. CONTROL=1 omits the rollback.
"""

import os
import shutil
import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result

KEY = "/registry/secrets/default/token"

cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.put_key("/registry/pods/default/first", "first")
time.sleep(1)
cluster.kill_nodes(6)
cluster.put_key(KEY, "secret")
cluster.kill_nodes(4)
shutil.copytree(cluster.get_data_directory(4), cluster.directory / "snapshot-4")
cluster.start_nodes(4)
cluster.put_key("/registry/pods/default/last", "last")
time.sleep(3)
cluster.kill_nodes(1, 2, 3, 4, 5)
cluster.erase_disks(2, 3, 5)
if os.environ.get("MODE") != "stale":
    cluster.erase_disks(6)
if not IS_CONTROL:
    cluster.attach_disks("snapshot", 4)
cluster.recover_catalog()
cluster.start_nodes(*SAMPLE_ROLES)
deadline = time.monotonic() + 30
while (values := cluster.read_values("/registry/")) is None and time.monotonic() < deadline:
    time.sleep(1)
time.sleep(15)
status = cluster.get_status()
print("problems:", status.get("problems"))
print("node 4:", sorted(os.listdir(cluster.get_data_directory(4))))
for shard in status.get("shards", []):
    if not shard["leader"]:
        cluster.run_kshard("recover", "shard", shard["id"])
report_result(KEY in (values or {}), f"a list with {KEY}", str(values))
