#!/usr/bin/env python3
"""Restarts the coordinators of an empty cluster twice under reads, and imports etcd at a skipped revision.

A watch from etcd's history must resume, and the header revisions of each reader must not fall.
"""

import threading
import time
from pathlib import Path

from export_steps import start_cluster
from operator_harness import EtcdClient, report_result, run_command, start_process, wait_until
from revision_checks import KEY

cluster, etcd, stop_event = start_cluster("kshard"), EtcdClient("127.0.0.1:2379"), threading.Event()
revisions: dict[int, list[int]] = {node: [] for node in (4, 5, 6)}


def record_revisions(node: int) -> None:
    while not stop_event.wait(0.02):
        if response := EtcdClient(cluster.get_endpoint(node)).run_etcdctl("get", KEY):
            revisions[node].append(response["header"]["revision"])


for gateway in revisions:
    threading.Thread(target=record_revisions, args=(gateway,), daemon=True).start()
for _ in range(2):
    cluster.kill_nodes(1, 2, 3)
    cluster.start_program("kshard", 1, 2, 3)
    cluster.wait_until_safe().check_returncode()
    time.sleep(1)
stop_event.set()

with start_process(["etcd", "--data-dir=temporary"], Path("etcd.log")) as temporary_etcd:
    etcd.put_key("/registry/namespaces/default", "initial")
    run_command("etcdctl", "snapshot", "save", "etcd.db", f"--endpoints={etcd.endpoints}", is_quiet=True)
    temporary_etcd.kill()
flags = [f"--bump-revision={3 << 19}", "--mark-compacted", "--data-dir=etcd"]
run_command("etcdutl", "snapshot", "restore", "etcd.db", *flags, is_quiet=True).check_returncode()
start_process(["etcd", "--data-dir=etcd"], Path("etcd.log"))
etcd.put_key(KEY, "initial")
flags = [f"--source-endpoints={etcd.endpoints}", f"--endpoints={cluster.endpoints}", "--quiet-period=1s"]
importer = start_process(["kshard", "import", "--cutover-file=cutover", *flags], Path("import.log"))
wait_until(lambda: "ready for the cut-over" in Path("import.log").read_text(), "the end of the copy")
revision = etcd.put_key(KEY, "during-import")
Path("cutover").touch()
importer.wait(60)
print(Path("import.log").read_text())
output = run_command("timeout", 4, "etcdctl", "watch", KEY, f"--rev={revision}", flags[1]).stdout
is_ordered = all(values == sorted(values) for values in revisions.values())
report_result("during-import" in output and is_ordered, "the event, and ordered revisions", f"{output=}, {is_ordered=}")
