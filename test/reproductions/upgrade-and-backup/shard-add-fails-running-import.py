#!/usr/bin/env python3
"""The operator runs `kshard shard add` while an import follows etcd. The cut-over must still succeed.

A retention of 5 s stands in for the default of 30 minutes. CONTROL=1 adds no shard.
PROGRAM=kshard-v0.4.0 selects that release.
"""

import os
import time
from pathlib import Path

from operator_harness import IS_CONTROL, Cluster, EtcdClient, report_result, start_process, wait_until

PROGRAM = os.environ.get("PROGRAM", "kshard")
start_process(["etcd", "--data-dir=etcd"], Path("etcd.log"))
etcd = EtcdClient("127.0.0.1:2379")
etcd.put_key("/registry/namespaces/default", "namespace")
cluster = Cluster(dict.fromkeys((1, 2, 3), "coordinator, storage, gateway"))
cluster.start_nodes(1, 2, 3, program=PROGRAM)
cluster.wait_until_ready()
cluster.run_kshard("settings", "--min-retention=5s", "--max-history-age=5s").check_returncode()

import_log = Path("import.log")
flags = ["--cutover-file=cutover", f"--source-endpoints={etcd.endpoints}", f"--endpoints={cluster.endpoints}"]
importer = start_process([PROGRAM, "import", *flags], import_log)
wait_until(lambda: "ready for the cut-over" in import_log.read_text(), "the copy")
if not IS_CONTROL:
    cluster.run_kshard("shard", "add").check_returncode()
for index in range(10):
    etcd.put_key("/registry/leases/default/lease", str(index))
    time.sleep(1)
Path("cutover").touch()
cutover_time = time.monotonic()
exit_status = importer.wait(200)
print(import_log.read_text())
report_result(
    exit_status == 0,
    "exit status 0 about 15 s after the cut-over",
    f"exit status {exit_status} after {time.monotonic() - cutover_time:.0f} s",
)
