#!/usr/bin/env python3
"""A shard with a pending move is lost during an upgrade, and recovered from a backup.

The command must succeed when it is repeated after finish-upgrade. CONTROL=1 omits the move.
"""

import time

from operator_harness import (
    DISJOINT_ROLES,
    IS_CONTROL,
    Cluster,
    report_result,
    wait_until,
)

EXPECTED_VALUES = {
    "/registry/events/default/a": "event",
    "/registry/leases/default/b": "lease",
}

cluster = Cluster(DISJOINT_ROLES)
cluster.start_nodes(8, flags=["--max-format-version=3"])
time.sleep(2)
cluster.start_nodes(*range(1, 8))
cluster.wait_until_ready()
wait_until(lambda: cluster.get_status().get("format_version") == 3, "format version 3")
for key, value in EXPECTED_VALUES.items():
    cluster.put_key(key, value)
cluster.run_kshard("backup", "cluster.backup").check_returncode()

cluster.restart_with_empty_disks(*cluster.list_replica_nodes(2))
if not IS_CONTROL:
    cluster.run_kshard("move", "leases", "--to=1", "--no-wait").check_returncode()
cluster.recover_shard(2, "--backup=cluster.backup")  # Stops before it writes.
time.sleep(8)
cluster.kill_nodes(8)
cluster.start_nodes(8)
wait_until(lambda: cluster.run_kshard("finish-upgrade").returncode == 0, "the activation")
result = cluster.recover_shard(2, "--backup=cluster.backup")
values = cluster.read_values("/registry/")
report_result(
    result.returncode == 0 and values == EXPECTED_VALUES,
    f"exit status 0 and {EXPECTED_VALUES}",
    f"exit status {result.returncode} and {values}",
)
