#!/usr/bin/env python3
"""A catalog recovery must finish a committed range delete on a shard whose survivor lacks the fence.

CONTROL=1 keeps the survivor running until the commit. RECOVER_SHARD=1 uses `recover shard` on the same disks instead.
"""

import os
import time

from deletion_cluster import DeletionCluster
from operator_harness import DISJOINT_ROLES, IS_CONTROL, report_result

cluster = DeletionCluster({**DISJOINT_ROLES, 9: "coordinator", 10: "coordinator"})
cluster.start_all_nodes()
cluster.load_keys("/registry/events/default/", 15_000)
cluster.load_keys("/registry/secrets/default/", 15_000)
survivor, *lost_nodes = cluster.list_replica_nodes(2)
time.sleep(1)
if not IS_CONTROL:
    cluster.kill_nodes(survivor)
cluster.put_key("/registry/events/default/last", "event")
deletion = cluster.start_deletion("/registry/")
time.sleep(0.5)
deletion.kill()
cluster.kill_nodes(*cluster.processes)
cluster.erase_disks(*lost_nodes)
if os.environ.get("RECOVER_SHARD"):
    cluster.start_nodes(*cluster.roles)
    cluster.recover_shard(2).check_returncode()
else:
    cluster.erase_disks(9, 10)
    cluster.recover_catalog()
    cluster.start_all_nodes()
key_counts = [cluster.count_keys(f"/registry/{resource}/") for resource in ("events", "secrets")]
report_result(key_counts == [0, 0], "[0, 0] events and secrets", str(key_counts))
