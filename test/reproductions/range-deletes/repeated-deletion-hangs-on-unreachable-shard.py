#!/usr/bin/env python3
"""Each range delete that includes a shard without a majority must end with Unavailable.

One replica of the shard keeps running. CONTROL=1 kills that one too.
"""

import time

from deletion_cluster import DeletionCluster
from operator_harness import DISJOINT_ROLES, IS_CONTROL, report_result, run_command

cluster = DeletionCluster(DISJOINT_ROLES)
cluster.start_all_nodes()
cluster.load_keys("/registry/events/default/", 10)
cluster.load_keys("/registry/pods/default/", 10)
cluster.count_keys("/registry/")
time.sleep(1)
cluster.kill_nodes(*cluster.list_replica_nodes(2)[: 3 if IS_CONTROL else 2])
command = ["etcdctl", "--endpoints", cluster.endpoints, "del", "--prefix", "/registry/", "--command-timeout=60s"]
errors = [run_command(*command).stdout.strip() for _ in range(2)]
report_result(all("Unavailable" in error for error in errors), "Unavailable twice", str(errors))
