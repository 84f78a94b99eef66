#!/usr/bin/env python3
"""A shard and most coordinators are lost during a committed range delete of two shards.

The catalog's plan must say that `recover shard --backup` restores that shard's part of the range.
CONTROL=1 loses no coordinator, so the range delete continues.
"""

import time

from deletion_client import build_deletion_client
from deletion_cluster import DeletionCluster
from operator_harness import DISJOINT_ROLES, IS_CONTROL, report_result
from private_state import isolate_state

LOST_COORDINATORS = (9, 10)
UNKNOWN_SHARD = 3  # The plan's ID for the owner of the keys that no report has.

build_deletion_client()
isolate_state()
cluster = DeletionCluster({**DISJOINT_ROLES, **dict.fromkeys(LOST_COORDINATORS, "coordinator")})
cluster.start_all_nodes()
cluster.load_keys("/registry/events/default/", 15_000)
cluster.load_keys("/registry/pods/default/", 100)
cluster.run_kshard("backup", "kshard.backup").check_returncode()
lost_nodes = cluster.list_replica_nodes(2)
cluster.start_deletion("/registry/").kill()
cluster.kill_nodes(*lost_nodes)
time.sleep(8)
if not IS_CONTROL:
    cluster.kill_nodes(*cluster.processes)
    cluster.erase_disks(*LOST_COORDINATORS, *lost_nodes)
    if "--backup also restores the objects that it has deleted" not in cluster.recover_catalog().stdout:
        report_result(False, "a plan that names the range delete", "none")
    cluster.start_all_nodes()
cluster.recover_shard(2 if IS_CONTROL else UNKNOWN_SHARD, "--backup=kshard.backup").check_returncode()
key_counts = [cluster.count_keys(f"/registry/{resource}/") for resource in ("events", "pods")]
expected_counts = [0 if IS_CONTROL else 15_000, 0]
report_result(key_counts == expected_counts, f"{expected_counts} events and pods", str(key_counts))
