#!/usr/bin/env python3
"""A coordinator fails during a range delete. Keys are written again, and saved in a backup. Their shard is lost.

`recover shard --backup` is interrupted, and the catalog is recovered from that coordinator. The repeated command
must restore the keys. CONTROL=1 lets the coordinator fail after the end of the range delete.
"""

import time
from pathlib import Path

from deletion_client import build_deletion_client
from deletion_cluster import DeletionCluster
from operator_harness import DISJOINT_ROLES, IS_CONTROL, find_confirmation, report_result, start_process, wait_until
from private_state import isolate_state

PREFIX, KEY_COUNT = "/registry/events/default/", 100
STALE_COORDINATOR, LOST_COORDINATORS = 1, (9, 10)


def is_shard_replaced() -> bool:
    return any("replaced a shard" in (cluster.directory / f"{node}.log").read_text() for node in LOST_COORDINATORS)


build_deletion_client()
isolate_state()
cluster = DeletionCluster({**DISJOINT_ROLES, **dict.fromkeys(LOST_COORDINATORS, "coordinator")})
cluster.start_all_nodes()
cluster.load_keys(PREFIX, 15_000)
deletion = cluster.start_deletion(PREFIX)
if IS_CONTROL:
    deletion.wait()
time.sleep(1)
cluster.kill_nodes(STALE_COORDINATOR)
deletion.wait()
cluster.load_keys(PREFIX, KEY_COUNT)
cluster.run_kshard("backup", "kshard.backup").check_returncode()

lost_nodes = cluster.list_replica_nodes(2)
cluster.kill_nodes(*lost_nodes)
time.sleep(8)
arguments = ["recover", "shard", "2", "--backup=kshard.backup"]
confirmation = wait_until(lambda: find_confirmation(cluster.run_kshard(*arguments, is_quiet=True)), "a plan")
command = ["kshard", *arguments, "--confirm", confirmation, "--endpoints", cluster.endpoints]
recovery = start_process(command, Path("recovery.log"))
while not is_shard_replaced() and recovery.poll() is None:
    time.sleep(0.001)
recovery.kill()
time.sleep(3)

cluster.kill_nodes(*cluster.processes)
cluster.erase_disks(*LOST_COORDINATORS, *lost_nodes)
cluster.recover_catalog()
cluster.start_all_nodes()
cluster.recover_shard(2, "--backup=kshard.backup").check_returncode()
key_count = cluster.count_keys(PREFIX)
report_result(key_count == KEY_COUNT, f"{KEY_COUNT} keys", f"{key_count} keys")
