#!/usr/bin/env python3
"""N413: in format version 4, elections during an import fail its cut-over.

The leader of the events is paused PAUSE_COUNT times for 2 s. RESTART_ETCD=1 causes one election in etcd.
CONTROL=1 omits that. CONTROL=old imports with v0.4.0.
"""

import os
import signal
import time

from operator_harness import SAMPLE_ROLES, EtcdClient, report_result, start_process, wait_until
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

control = os.environ.get("CONTROL")
cluster = UpgradeCluster(SAMPLE_ROLES)
cluster.start_program(OLD_PROGRAM, *cluster.roles)
cluster.wait_until_ready()
cluster.upgrade_nodes(*cluster.roles)
etcd_command = ["etcd", "--data-dir", cluster.directory / "etcd"]
etcd = start_process(etcd_command, cluster.directory / "etcd.log")
source = EtcdClient("127.0.0.1:2379")
source.put_key("/registry/namespaces/default", "value")
lease = source.run_etcdctl("lease", "grant", 3600)["ID"]
source.run_etcdctl("put", "/registry/events/default/event", "value", f"--lease={lease:x}")
cutover_path, log_path = cluster.directory / "cutover", cluster.directory / "import.log"
flags = [f"--cutover-file={cutover_path}", f"--endpoints={cluster.endpoints}", f"--source-endpoints={source.endpoints}"]
importer = start_process([OLD_PROGRAM if control == "old" else "kshard", "import", *flags], log_path)
wait_until(lambda: "ready for the cut-over" in log_path.read_text(), "the end of the copy")
for _ in range(0 if control == "1" else int(os.environ.get("PAUSE_COUNT", "5"))):
    leader = wait_until(lambda: cluster.get_status()["shards"][1]["leader"], "a leader of shard 2")
    cluster.processes[leader].send_signal(signal.SIGSTOP)
    time.sleep(2)
    cluster.processes[leader].send_signal(signal.SIGCONT)
    time.sleep(3)
if os.environ.get("RESTART_ETCD"):
    time.sleep(10)
    etcd.kill()
    etcd.wait()
    start_process(etcd_command, cluster.directory / "etcd.log")
cutover_path.touch()
exit_status = importer.wait(120)
print(log_path.read_text())
report_result(exit_status == 0, "exit status 0", str(exit_status))
