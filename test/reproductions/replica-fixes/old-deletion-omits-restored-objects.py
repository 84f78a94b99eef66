#!/usr/bin/env python3
"""A coordinator fails during a range delete of all keys. `kshard restore` then restores them, and a new backup is saved.

A shard and the other coordinators are lost. `recover shard --backup` must restore the objects of the new backup.
CONTROL=1 lets the coordinator fail after the end of the range delete.
"""

import time

from deletion_client import build_deletion_client
from deletion_cluster import DeletionCluster
from operator_harness import DISJOINT_ROLES, IS_CONTROL, report_result
from private_state import isolate_state

PREFIX, KEY_COUNT = "/registry/events/default/", 15_000
STALE_COORDINATOR, LOST_COORDINATORS = 1, (9, 10)
UNKNOWN_SHARD = 3  # The plan's ID for the owner of the keys that no report has.

build_deletion_client()
isolate_state()
cluster = DeletionCluster({**DISJOINT_ROLES, **dict.fromkeys(LOST_COORDINATORS, "coordinator")})
cluster.start_all_nodes()
cluster.load_keys(PREFIX, KEY_COUNT)
cluster.run_kshard("backup", "first.backup").check_returncode()
deletion = cluster.start_deletion(PREFIX)
if IS_CONTROL:
    deletion.wait()
time.sleep(1)
cluster.kill_nodes(STALE_COORDINATOR)
deletion.wait()
cluster.run_kshard("restore", "first.backup").check_returncode()
cluster.run_kshard("backup", "second.backup").check_returncode()

lost_nodes = cluster.list_replica_nodes(2)
cluster.kill_nodes(*cluster.processes)
cluster.erase_disks(*LOST_COORDINATORS, *lost_nodes)
cluster.recover_catalog()
cluster.start_all_nodes()
cluster.recover_shard(UNKNOWN_SHARD, "--backup=second.backup").check_returncode()
key_count = cluster.count_keys(PREFIX)
report_result(key_count == KEY_COUNT, f"{KEY_COUNT} keys", f"{key_count} keys")
