#!/usr/bin/env python3
"""Two of three zones lose their disks during a restore, and the catalog is recovered.

Clients must see all restored objects or none, and the restore must be repeatable.
CONTROL=1 keeps the disks of the storage nodes.
"""

import os
import time
from pathlib import Path

from operator_harness import (
    IS_CONTROL,
    SAMPLE_ROLES,
    Cluster,
    report_result,
    start_process,
    wait_until,
)

KEY_COUNT = 100


def has_stored_data() -> bool:
    """Reports whether node 4 has written over 30 MB since the restore began."""
    return read_written_bytes() > initial_bytes + 30_000_000


def read_written_bytes() -> int:
    return int(Path(f"/proc/{target.processes[4].pid}/io").read_text().split()[3])


source = Cluster({1: "coordinator, storage, gateway"}, replica_count=1, base_port=22000)
source.start_all_nodes()
for index in range(KEY_COUNT):
    source.put_key(f"/registry/secrets/default/{index}", os.urandom(700_000).hex())
source.run_kshard("backup", "cluster.backup").check_returncode()
source.kill_nodes(1)

target = Cluster(SAMPLE_ROLES)
target.start_all_nodes()
time.sleep(3)
initial_bytes = read_written_bytes()
restore = start_process(
    ["kshard", "restore", "cluster.backup", "--endpoints", target.endpoints],
    Path("restore.log"),
)
wait_until(has_stored_data, "the first stored objects")
restore.kill()
time.sleep(3)
if target.read_values("/registry/", "--keys-only") is not None:
    raise RuntimeError("the restore was not interrupted during its copy")
target.kill_nodes(*SAMPLE_ROLES)
target.erase_disks(2, 3)
if not IS_CONTROL:
    target.erase_disks(5, 6)
target.recover_catalog()
target.start_all_nodes()
visible_count = len(target.read_values("/registry/", "--keys-only") or {})
print("problems:", target.get_status().get("problems"))
result = target.run_kshard("restore", "cluster.backup")
report_result(
    visible_count == 0 and result.returncode == 0,
    "no visible key, and exit status 0 of the repeated restore",
    f"{visible_count} of {KEY_COUNT} keys, and exit status {result.returncode}",
)
