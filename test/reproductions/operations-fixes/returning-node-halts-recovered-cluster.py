#!/usr/bin/env python3
"""The catalog is recovered from disks that missed two recoveries. One lost node then returns.

Only that node may exit. CONTROL=1 lets the disks miss only one recovery.
"""

import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result

KEY = "/registry/pods/default/a"

cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.put_key(KEY, "original")
time.sleep(1)
cluster.kill_nodes(*SAMPLE_ROLES)
cluster.detach_disks("original", 3, 6)
for _ in range(1 if IS_CONTROL else 2):
    cluster.erase_disks(2, 3)
    cluster.recover_catalog()
    cluster.start_all_nodes()
    cluster.put_key(KEY, "lost")
    cluster.kill_nodes(*SAMPLE_ROLES)
cluster.detach_disks("lost", *SAMPLE_ROLES)
cluster.attach_disks("original", 3, 6)
cluster.recover_catalog()
cluster.start_all_nodes()
cluster.put_key(KEY, "current")

cluster.kill_nodes(1)
cluster.attach_disks("lost", 1)
cluster.start_nodes(1)
time.sleep(10)
exited_nodes = sorted(node for node, process in cluster.processes.items() if process.poll() is not None)
print("node 4:", (cluster.directory / "4.log").read_text().splitlines()[-1])
report_result(exited_nodes == [1], "only node 1 exits", f"{exited_nodes} have exited")
