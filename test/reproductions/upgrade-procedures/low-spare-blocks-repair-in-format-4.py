#!/usr/bin/env python3
"""N415: in format version 4, no repair uses a spare that is low on space, so a dead node blocks the activation.

The spare has 28% of 1,000 MiB free, and all shards together have about 18 MB.
CONTROL=1 activates version 5 before the failure. CONTROL=old omits the upgrade.
"""

import os
import time

from operator_harness import SAMPLE_ROLES, report_result, run_command, wait_until
from small_disks import get_free_mib, load_objects, mount_disks
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

control = os.environ.get("CONTROL")
cluster = UpgradeCluster({**SAMPLE_ROLES, 7: "storage, gateway"}, shard_count=4, settings="dead_node_timeout: 10s")
mount_disks(cluster, 1000, 4, 5, 6, 7)
cluster.start_program(OLD_PROGRAM, *cluster.roles)
cluster.wait_until_ready()
load_objects(cluster, 3000)
if control != "old":
    cluster.upgrade_nodes(*cluster.roles)
if control == "1":
    cluster.run_kshard("finish-upgrade").check_returncode()
replica_nodes = cluster.list_replica_nodes(1)
dead_node, spare = replica_nodes[0], next(node for node in (4, 5, 6, 7) if node not in replica_nodes)
filler_path = cluster.get_data_directory(spare) / "filler"
run_command("fallocate", "-l", f"{get_free_mib(cluster, spare) - 280}M", filler_path).check_returncode()
wait_until(lambda: "low on space" in str(cluster.get_status().get("problems")), "a node that is low on space")
cluster.wait_until_safe().check_returncode()
cluster.kill_nodes(dead_node)
deadline = time.monotonic() + 70
while any(dead_node in cluster.list_replica_nodes(shard) for shard in (1, 2, 3, 4)) and time.monotonic() < deadline:
    time.sleep(1)
print(cluster.get_status()["problems"])
removal = cluster.run_kshard("node", "remove", dead_node)
cluster.run_kshard("finish-upgrade")
report_result(removal.returncode == 0, f"a replica on node {spare}", f"replicas on {cluster.list_replica_nodes(1)}")
