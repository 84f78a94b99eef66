#!/usr/bin/env python3
"""One storage node has 15% free. Another is down for 5 s while an import follows etcd. The import must finish.

CONTROL=1 leaves all disks empty. KSHARD selects another program, such as kshard-v0.4.0.
"""

import os
import time
from pathlib import Path

from operator_harness import (
    IS_CONTROL,
    SAMPLE_ROLES,
    Cluster,
    EtcdClient,
    report_result,
    run_command,
    start_process,
    wait_until,
)
from private_state import isolate_state
from small_disks import get_free_mib, mount_disks

PROGRAM = os.environ.get("KSHARD", "kshard")
FULL_NODE, RESTARTED_NODE = 6, 5


def write_to_etcd(duration: float) -> None:
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        etcd.put_key("/registry/namespaces/default", str(time.monotonic()))
        time.sleep(0.3)


isolate_state()
start_process(["etcd", "--data-dir=etcd"], Path("etcd.log"))
etcd = EtcdClient("127.0.0.1:2379")
write_to_etcd(1)
cluster = Cluster(SAMPLE_ROLES, shard_count=1)
mount_disks(cluster, 1000, FULL_NODE)
cluster.start_nodes(*SAMPLE_ROLES, program=PROGRAM)
cluster.wait_until_ready()
if not IS_CONTROL:
    filler_path = cluster.get_data_directory(FULL_NODE) / "other-data"
    run_command("fallocate", f"--length={get_free_mib(cluster, FULL_NODE) - 150}M", filler_path).check_returncode()
time.sleep(3)
log_path = Path("import.log")
flags = [f"--source-endpoints={etcd.endpoints}", f"--endpoints={cluster.endpoints}", "--quiet-period=2s"]
importer = start_process([PROGRAM, "import", *flags, "--cutover-file=cutover"], log_path)
wait_until(lambda: "ready for the cut-over" in log_path.read_text(), "the copy")
write_to_etcd(3)
if importer.poll() is not None:
    raise RuntimeError(f"the import failed before the restart: {log_path.read_text()}")
cluster.kill_nodes(RESTARTED_NODE)
write_to_etcd(5)
cluster.start_nodes(RESTARTED_NODE, program=PROGRAM)
write_to_etcd(3)
Path("cutover").touch()
exit_status = importer.wait(120)
print(log_path.read_text()[-500:])
report_result(exit_status == 0, "exit status 0", f"exit status {exit_status}")
