#!/usr/bin/env python3
"""Two of a shard's three disks are restored snapshots at a catalog recovery. Two other storage nodes are intact.

The successor must serve. CONTROL=1 erases the two disks instead.
"""

import shutil
import time

from operator_harness import IS_CONTROL, Cluster, report_result
from private_state import isolate_state

KEY = "/registry/pods/default/a"

isolate_state()
roles = {node: "coordinator, gateway" if node <= 3 else "storage" for node in range(1, 9)}
cluster = Cluster(roles, shard_count=1)
cluster.start_all_nodes()
cluster.put_key(KEY, "old")
survivor, *restored_nodes = cluster.list_replica_nodes(1)
time.sleep(1)
cluster.kill_nodes(*restored_nodes)
for node in restored_nodes:
    shutil.copytree(cluster.get_data_directory(node), cluster.directory / f"snapshot-{node}")
cluster.start_nodes(*restored_nodes)
for index in range(10):
    cluster.put_key(KEY, f"value-{index}")
    time.sleep(0.3)
time.sleep(2)
cluster.kill_nodes(*cluster.processes)
cluster.erase_disks(2, 3, *restored_nodes)
if not IS_CONTROL:
    cluster.attach_disks("snapshot", *restored_nodes)
cluster.recover_catalog()
cluster.start_nodes(*cluster.roles)
deadline = time.monotonic() + 45
while (values := cluster.read_values(KEY)) is None and time.monotonic() < deadline:
    time.sleep(1)
cluster.run_kshard("status")
if values is None:
    cluster.run_kshard("recover", "shard", 2)
report_result(values == {KEY: "value-9"}, "the last value", str(values))
