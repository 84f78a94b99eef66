#!/usr/bin/env python3
"""The operator goes back to the former disks while a watch keeps running, by a catalog recovery if they do not start.

The watch must expire or get the next write. CONTROL=1 only restarts the recovered cluster.
"""

import shutil
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, start_process, wait_until
from private_state import isolate_state

KEY = "/registry/pods/default/a"
LOST_NODES = (2, 3, 5, 6)

isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.put_key(KEY, "original")
time.sleep(1)
cluster.kill_nodes(*SAMPLE_ROLES)
cluster.detach_disks("former", *LOST_NODES)
cluster.recover_catalog()
cluster.start_all_nodes()
seen_revision = cluster.put_key(KEY, "recovered")
watch_log = Path("watch.log")
start_process(["etcdctl", "--endpoints", cluster.endpoints, "watch", KEY, f"--rev={seen_revision}"], watch_log)
wait_until(lambda: "recovered" in watch_log.read_text(), "the first event")
if not IS_CONTROL:
    cluster.kill_nodes(*LOST_NODES)
    cluster.attach_disks("former", *LOST_NODES)
    cluster.start_nodes(*LOST_NODES)
    for node in LOST_NODES:
        cluster.processes[node].wait(30)
cluster.kill_nodes(*SAMPLE_ROLES)
if not IS_CONTROL:
    cluster.erase_disks(1, 4)
    for node in LOST_NODES:
        (cluster.get_data_directory(node) / "store/REPLACED").unlink(missing_ok=True)
    cluster.start_nodes(*LOST_NODES)
    time.sleep(5)
    if all(cluster.processes[node].poll() is not None for node in LOST_NODES):
        shutil.rmtree(Path.home() / "kshard")  # The plan runs on a machine without the floor records.
        cluster.recover_catalog()
    cluster.kill_nodes(*LOST_NODES)
cluster.start_all_nodes()
new_revision = cluster.put_key(KEY, "latest")
time.sleep(20)
output = watch_log.read_text()
report_result(
    "latest" in output or "compacted" in output,
    f"an expiry of the watch at {seen_revision}, or the write at {new_revision}",
    repr(output),
)
