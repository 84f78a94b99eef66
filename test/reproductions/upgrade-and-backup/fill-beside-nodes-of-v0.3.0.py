#!/usr/bin/env python3
"""`recover shard --backup` must finish in format version 3, while the storage nodes run v0.3.0.

CONTROL=1 upgrades all nodes, and activates the new format version.
"""

import time

from operator_harness import DISJOINT_ROLES, IS_CONTROL, Cluster, report_result

COORDINATOR, GATEWAY = 1, 8
cluster = Cluster(DISJOINT_ROLES)
program = "kshard" if IS_CONTROL else "kshard-v0.3.0"
cluster.start_nodes(*cluster.roles, program=program)
cluster.wait_until_ready()
cluster.kill_nodes(COORDINATOR, GATEWAY)
cluster.start_nodes(COORDINATOR, GATEWAY)
expected = {f"/registry/{kind}/default/a": kind for kind in ("events", "leases", "pods")}
for key, value in expected.items():
    cluster.put_key(key, value)
cluster.run_kshard("backup", "kshard.backup").check_returncode()
initial_status = cluster.get_status()
cluster.kill_nodes(*cluster.list_replica_nodes(2))
time.sleep(8)
start_time = time.monotonic()
exit_status = cluster.recover_shard(2, "--backup", "kshard.backup").returncode
duration = time.monotonic() - start_time
values = cluster.read_values("/registry/")
cluster.run_kshard("status")
report_result(
    exit_status == 0 and values == expected and len(cluster.get_status()["spans"]) == len(initial_status["spans"]),
    f"exit status 0, {expected} and unchanged spans",
    f"exit status {exit_status} after {duration:.1f} s and {values}",
)
