#!/usr/bin/env python3
"""N411 without a fault: an upgraded sole coordinator waits for a removed node that its cluster file still names.

CONTROL=1 restarts the coordinator with v0.4.0.
"""

from operator_harness import IS_CONTROL, report_result
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

cluster = UpgradeCluster({1: "coordinator", **dict.fromkeys((2, 3, 4), "storage, gateway"), 5: "storage"})
cluster.start_program(OLD_PROGRAM, *cluster.roles)
cluster.wait_until_ready()
cluster.run_kshard("node", "drain", 5).check_returncode()
cluster.stop_node(5)
cluster.run_kshard("node", "remove", 5).check_returncode()
cluster.stop_node(1)
cluster.start_program(OLD_PROGRAM if IS_CONTROL else "kshard", 1)
is_served = any(cluster.run_etcdctl("put", "/registry/pods/a/pod", "value") for _ in range(10))
print(*[line for line in cluster.read_log(1).splitlines() if "WARN" in line][-2:], sep="\n")
report_result(is_served, "a write", "a write" if is_served else "no write in 10 attempts")
