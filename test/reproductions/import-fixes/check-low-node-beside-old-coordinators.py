#!/usr/bin/env python3
"""Coordinators of v0.4.0 move keys and repair shards beside an upgraded node that is low on space.

The control omits the upgrade.
"""

from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, run_command, wait_until
from small_disks import get_free_mib, load_objects, mount_disks
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

cluster = UpgradeCluster({**SAMPLE_ROLES, 7: "storage, gateway"}, shard_count=4, settings="dead_node_timeout: 10s")
mount_disks(cluster, 600, 7)
cluster.start_program(OLD_PROGRAM, *cluster.roles)
cluster.wait_until_ready()
load_objects(cluster, 500)
if not IS_CONTROL:
    cluster.upgrade_nodes(7)
filler_path = cluster.get_data_directory(7) / "filler"
run_command("fallocate", "-l", f"{get_free_mib(cluster, 7) - 170}M", filler_path).check_returncode()
wait_until(lambda: "low on space" in str(cluster.get_status().get("problems")), "a node that is low on space")
destination = next(shard for shard in (4, 3, 2) if 7 in cluster.list_replica_nodes(shard))
commands = [["move", "widgets", f"--to={destination}"], ["split", "gadgets", "--parts=4"]]
exit_statuses = [
    run_command("timeout", 25, "kshard", *command, "--endpoints", cluster.endpoints).returncode for command in commands
]
cluster.kill_nodes(4)
wait_until(lambda: all(4 not in cluster.list_replica_nodes(shard) for shard in (1, 2, 3, 4)), "the repair")
cluster.run_kshard("status")
exited_nodes = [node for node, process in cluster.processes.items() if process.poll() is not None]
report_result(not any(exit_statuses) and not exited_nodes, "no failure", f"{exit_statuses=}, {exited_nodes=}")
