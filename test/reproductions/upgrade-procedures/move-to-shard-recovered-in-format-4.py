#!/usr/bin/env python3
"""N431: Pods, whose shard never failed, lose history in a move to a shard that was recovered in format version 4.

CONTROL=1 recovers the shard after the activation of version 5.
"""

import time

from operator_harness import DISJOINT_ROLES, IS_CONTROL, report_result, wait_until
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

KEY = "/registry/pods/default/web"
cluster = UpgradeCluster(DISJOINT_ROLES)


def upgrade_cluster() -> None:
    for node in cluster.roles:
        cluster.stop_node(node)
        cluster.start_program("kshard", node)
        cluster.wait_until_ready()
    wait_until(lambda: cluster.run_kshard("finish-upgrade").returncode == 0, "the activation")


cluster.start_program(OLD_PROGRAM, *cluster.roles)
cluster.wait_until_ready()
revision = cluster.put_key(KEY, "first")
cluster.put_key(KEY, "second")
if IS_CONTROL:
    upgrade_cluster()
cluster.restart_with_empty_disks(*cluster.list_replica_nodes(2)[:2])
cluster.recover_shard(2).check_returncode()
if not IS_CONTROL:
    upgrade_cluster()
wait_until(lambda: cluster.read_values(KEY, "--rev", revision), "a read of the history before the move")
cluster.run_kshard("move", "pods", "--to", 3).check_returncode()
time.sleep(3)
values = cluster.read_values(KEY, "--rev", revision)
report_result(values == {KEY: "first"}, "the value 'first'", str(values or cluster.last_error.splitlines()[-1:]))
