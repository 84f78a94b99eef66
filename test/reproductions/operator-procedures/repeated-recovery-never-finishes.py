#!/usr/bin/env python3
"""The operator tries `shard remove` on a lost shard, recovers it, and repeats that command as its warnings advise.

The repetition must succeed. CONTROL=1 omits the removal.
"""

import time

from operator_harness import DISJOINT_ROLES, IS_CONTROL, Cluster, report_result, run_command
from private_state import isolate_state

isolate_state()
cluster = Cluster(DISJOINT_ROLES)
cluster.start_all_nodes()
cluster.put_key("/registry/pods/default/a", "value")
cluster.restart_with_empty_disks(*cluster.list_replica_nodes(1)[:2])
if not IS_CONTROL:
    cluster.run_kshard("shard", "remove", 1, "--no-wait").check_returncode()
recovery = cluster.recover_shard(1)
time.sleep(10)
exit_status = run_command(*recovery.args).returncode
report_result(exit_status == 0, "exit status 0", f"exit status {exit_status}, keys {cluster.read_values('/')}")
