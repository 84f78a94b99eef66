#!/usr/bin/env python3
"""`backup --skip-unreachable --revision R` must save the state before a range delete that contains R.

The deletion is on shard 1, and shard 2 is down. RECOVER=1 recovers shard 2 first. CONTROL=1 uses an earlier revision.
"""

import os
import time

from deletion_cluster import DeletionCluster
from operator_harness import DISJOINT_ROLES, IS_CONTROL, report_result

cluster = DeletionCluster(DISJOINT_ROLES)
cluster.start_all_nodes()
cluster.put_key("/registry/events/default/event", "event")
cluster.load_keys("/registry/secrets/default/", 15_000)
earlier_revision = cluster.put_key("/registry/pods/default/before", "pod")
deletion = cluster.start_deletion("/registry/secrets/")
hidden_revision = cluster.put_key("/registry/pods/default/during", "pod")
assert deletion.wait() == 0
lost_nodes = cluster.list_replica_nodes(2)
cluster.kill_nodes(*lost_nodes)
if os.environ.get("RECOVER"):
    time.sleep(10)
    cluster.recover_shard(2, "--empty").check_returncode()

start_time, revision = time.monotonic(), earlier_revision if IS_CONTROL else hidden_revision
backup = cluster.run_kshard("backup", "past.backup", "--skip-unreachable", f"--revision={revision}")
report_result(
    backup.returncode == 0,
    "exit status 0",
    f"exit status {backup.returncode} after {time.monotonic() - start_time:.0f} s",
)
