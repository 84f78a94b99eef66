#!/usr/bin/env python3
"""The majority of a replaced shard returns for a catalog recovery, with a write that the successor lacks.

Its replicas must become forks, with the alarm unknown_entries. CONTROL=1 starts the nodes without a catalog recovery.
"""

import time

from operator_harness import IS_CONTROL, Cluster, report_result
from private_state import isolate_state

KEY = "/registry/pods/default/a"

isolate_state()
cluster = Cluster({node: "coordinator, gateway" if node <= 3 else "storage" for node in range(1, 9)}, shard_count=1)
cluster.start_all_nodes()
cluster.put_key(KEY, "old")
survivor, *absent_nodes = cluster.list_replica_nodes(1)
time.sleep(1)
cluster.kill_nodes(survivor)
cluster.put_key(KEY, "acknowledged")
cluster.kill_nodes(*absent_nodes)
cluster.start_nodes(survivor)
time.sleep(8)
cluster.recover_shard(1).check_returncode()
time.sleep(3)
cluster.kill_nodes(*cluster.processes)
if not IS_CONTROL:
    cluster.erase_disks(2, 3)
    cluster.recover_catalog()
cluster.start_all_nodes()
time.sleep(8)
exit_status = cluster.run_kshard("status", "--wait-until-safe=5s", is_quiet=True).returncode
names = [path.name for node in absent_nodes for path in cluster.get_data_directory(node).glob("*shard*")]
report_result(
    "unknown_entries" in str(cluster.get_status()) and any(name.startswith("fork-") for name in names),
    "fork-shard-* and the alarm unknown_entries",
    f"{names}, exit status {exit_status} of `status --wait-until-safe`, and {cluster.read_values(KEY)}",
)
