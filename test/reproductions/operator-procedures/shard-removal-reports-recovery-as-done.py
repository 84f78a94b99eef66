#!/usr/bin/env python3
"""`shard remove` waits for a shard without a majority, which is then recovered.

It may print `done` only once the keys have left. CONTROL=1 restarts the absent nodes instead of the recovery.
"""

import time
from pathlib import Path

from operator_harness import DISJOINT_ROLES, IS_CONTROL, Cluster, report_result, run_command, start_process
from private_state import isolate_state

isolate_state()
cluster = Cluster(DISJOINT_ROLES)
with cluster.cluster_file.open("a") as cluster_file:
    cluster_file.write("settings: {move_bytes_per_second: 262144}\n")
cluster.start_all_nodes()
run_command("kshard-bench", "load", f"--endpoints={cluster.endpoints}", "--objects=20000").check_returncode()
lost_nodes = cluster.list_replica_nodes(2)[:2]
cluster.kill_nodes(*lost_nodes)
removal = start_process(["kshard", "shard", "remove", 2, "--endpoints", cluster.endpoints], Path("removal.log"))
time.sleep(6)
if not IS_CONTROL:
    cluster.erase_disks(*lost_nodes)
cluster.start_nodes(*lost_nodes)
if not IS_CONTROL:
    time.sleep(3)
    cluster.recover_shard(2).check_returncode()
exit_status = removal.wait(120)
owners = {span["shard"] for span in cluster.get_status()["spans"]}
print(Path("removal.log").read_text()[-200:])
report_result(
    exit_status != 0 or owners == {1},
    "an error, or all spans on shard 1",
    f"exit status {exit_status}, spans on shards {owners}",
)
