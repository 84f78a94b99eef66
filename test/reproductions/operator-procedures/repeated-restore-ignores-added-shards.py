#!/usr/bin/env python3
"""A restore fails with "add disk space or shards, and repeat the command". The operator does that with shards.

The repetition must succeed. CONTROL=1 runs `restore --abort` first, and waits for the disk space.
"""

import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, wait_until
from private_state import isolate_state
from small_disks import get_free_mib, load_objects, mount_disks

isolate_state()
source = Cluster({1: "coordinator, storage, gateway"}, shard_count=1, replica_count=1, base_port=22000)
source.start_all_nodes()
load_objects(source, 60000)
source.run_kshard("backup", "kshard.backup", is_quiet=True).check_returncode()
source.kill_nodes(1)
source.erase_disks(1)

cluster = Cluster(SAMPLE_ROLES, shard_count=1)
mount_disks(cluster, 500, 4, 5, 6)
cluster.start_all_nodes()
first_output = cluster.run_kshard("restore", "kshard.backup", is_quiet=True).stdout
if "add disk space or shards, and repeat the command" not in first_output:
    raise RuntimeError(f"the first restore did not run out of space: {first_output}")
cluster.write_cluster_file({**SAMPLE_ROLES, **dict.fromkeys((7, 8, 9), "storage")})
cluster.start_nodes(7, 8, 9)
time.sleep(4)
for _ in range(3):
    cluster.run_kshard("shard", "add", "--nodes=7,8,9").check_returncode()
if IS_CONTROL:
    cluster.run_kshard("restore", "--abort").check_returncode()
    wait_until(lambda: all(get_free_mib(cluster, node) > 300 for node in (4, 5, 6)), "the deletion", 150)
    time.sleep(6)
result = cluster.run_kshard("restore", "kshard.backup")
shards = {span["shard"] for span in cluster.get_status()["spans"]}
report_result(result.returncode == 0, "exit status 0", f"exit status {result.returncode}, spans on shards {shards}")
