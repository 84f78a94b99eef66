#!/usr/bin/env python3
"""A shard is lost during a range delete, and its `recover shard --backup` is interrupted.

`backup --skip-unreachable` must save the other shard. CONTROL=1 omits the range delete.
"""

import time
from pathlib import Path

from deletion_client import build_deletion_client
from deletion_cluster import DeletionCluster
from operator_harness import DISJOINT_ROLES, IS_CONTROL, find_confirmation, report_result, start_process, wait_until

build_deletion_client()
cluster = DeletionCluster(DISJOINT_ROLES)
cluster.start_all_nodes()
cluster.load_keys("/registry/events/default/", 30_000)
cluster.put_key("/registry/pods/default/a", "pod")
cluster.run_kshard("backup", "kshard.backup").check_returncode()
lost_nodes = cluster.list_replica_nodes(2)
if not IS_CONTROL:
    cluster.start_deletion("/registry/events/").kill()
cluster.kill_nodes(*lost_nodes)
time.sleep(8)
arguments = ["recover", "shard", "2", "--backup=kshard.backup"]
confirmation = wait_until(lambda: find_confirmation(cluster.run_kshard(*arguments, is_quiet=True)), "a plan")
recovery = start_process(
    ["kshard", *arguments, "--confirm", confirmation, "--endpoints", cluster.endpoints], Path("log")
)
wait_until(lambda: "are refused until" in str(cluster.get_status()), "the start of the fill")
recovery.kill()
time.sleep(2)
print(cluster.get_status()["problems"])
exit_status = cluster.run_kshard("backup", "partial.backup", "--skip-unreachable").returncode
report_result(exit_status == 0, "exit status 0", f"exit status {exit_status}")
