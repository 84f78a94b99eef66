#!/usr/bin/env python3
"""`restore --abort` says that the cluster is empty. Its nodes, which are low on space, must get that space back.

CONTROL=1 finishes the restore, and deletes and compacts its keys instead.
"""

import re
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, run_command, start_process, wait_until
from private_state import isolate_state
from small_disks import get_free_mib, load_objects, mount_disks

NODE = 4

isolate_state()
source = Cluster({1: "coordinator, storage, gateway"}, shard_count=1, replica_count=1, base_port=22000)
source.start_all_nodes()
load_objects(source, 50000)
source.run_kshard("backup", "kshard.backup", is_quiet=True).check_returncode()
source.kill_nodes(1)
source.erase_disks(1)

cluster = Cluster(SAMPLE_ROLES, shard_count=1)
mount_disks(cluster, 1000, NODE)
cluster.start_all_nodes()
log_path = Path("restore.log")
restore = start_process(["kshard", "restore", "kshard.backup", "--endpoints", cluster.endpoints], log_path)
if not IS_CONTROL:
    wait_until(lambda: re.search(r"copying: [34]\d{4} ", log_path.read_text()), "30,000 copied objects", 200)
    restore.kill()
restore.wait()
time.sleep(5)
filler_path = cluster.get_data_directory(NODE) / "other-data"
run_command("fallocate", f"--length={get_free_mib(cluster, NODE) - 250}M", filler_path).check_returncode()
if IS_CONTROL:
    cluster.run_kshard("settings", "--min-retention=0s").check_returncode()
    cluster.run_etcdctl("del", "--prefix", "/")
    revision = cluster.put_key("key", "value")
    run_command("etcdctl", "--endpoints", cluster.endpoints, "compact", revision).check_returncode()
else:
    cluster.run_kshard("restore", "--abort").check_returncode()
deadline = time.monotonic() + 120
while get_free_mib(cluster, NODE) < 350 and time.monotonic() < deadline:
    time.sleep(1)
status, free_mib = cluster.get_status(), get_free_mib(cluster, NODE)
print([(shard["key_count"], shard["disk_bytes"]) for shard in status["shards"]], status["problems"])
report_result(free_mib >= 350, "350 MiB free within 120 s, from 250 MiB", f"{free_mib} MiB")
