#!/usr/bin/env python3
"""After a power loss, a shard of five replicas has three intact disks, a lost one, and a copy with the longest log.

The catalog's plan keeps the shard, so it must serve. CONTROL=1 does not copy the disk.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from operator_harness import IS_CONTROL, Cluster, report_result, start_process
from private_state import delete_boot_records, isolate_state

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "5"))
KEY = "/registry/pods/default/a"
storage_nodes = list(range(4, 4 + REPLICA_COUNT))
isolate_state()
cluster = Cluster(
    {**dict.fromkeys((1, 2, 3), "coordinator, gateway"), **dict.fromkeys(storage_nodes, "storage")},
    shard_count=1,
    replica_count=REPLICA_COUNT,
)
cluster.start_all_nodes()
cluster.put_key(KEY, "acknowledged")
time.sleep(2)
leader = next(shard["leader"] for shard in cluster.get_status()["shards"] if shard["id"] == 1)
followers = [node for node in storage_nodes if node != leader]
# The leader loses power last, with one unacknowledged write in its log.
for node in followers:
    cluster.processes[node].send_signal(signal.SIGSTOP)
client = start_process(["etcdctl", "--endpoints", cluster.endpoints, "put", KEY + "2", "pending"], Path("put.log"))
time.sleep(0.4)
client.kill()
cluster.kill_nodes(*cluster.roles)
delete_boot_records()
cluster.erase_disks(2, 3, *followers[3:])
if not IS_CONTROL:
    shutil.copytree(cluster.get_data_directory(leader), cluster.directory / f"copy-{leader}")
    cluster.attach_disks("copy", leader)
cluster.recover_catalog()
cluster.start_nodes(*cluster.roles)
deadline = time.monotonic() + float(os.environ.get("READ_TIMEOUT", "45"))
while (values := cluster.read_values(KEY)) is None and time.monotonic() < deadline:
    time.sleep(1)
if values is None:
    cluster.run_kshard("status")
    cluster.run_kshard("recover", "shard", 1)
    print(*(cluster.directory / f"{leader}.log").read_text().splitlines()[-2:], sep="\n")
report_result(KEY in (values or {}), f"a list with {KEY}", str(values))
