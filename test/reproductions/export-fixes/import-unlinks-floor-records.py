#!/usr/bin/env python3
"""N552: one user returns to etcd, imports it again, restores that cluster, and repeats the first return to etcd.

CONTROL=1 replaces the import by a restore of the first backup.
"""

import shutil
from pathlib import Path

from export_steps import export_backup, start_cluster
from operator_harness import IS_CONTROL, SAMPLE_ROLES, start_process, started_processes, wait_until
from revision_checks import KEY, check_successor

cluster = start_cluster("kshard")
cluster.put_key(KEY, "initial")
cluster.run_kshard("backup", "initial.backup").check_returncode()
cluster.kill_nodes(*SAMPLE_ROLES)
etcd = export_backup("initial.backup")
etcd_process = started_processes[-1]

cluster = start_cluster("kshard")
if IS_CONTROL:
    cluster.run_kshard("restore", "initial.backup").check_returncode()
else:
    flags = [f"--source-endpoints={etcd.endpoints}", f"--endpoints={cluster.endpoints}", "--quiet-period=1s"]
    importer = start_process(["kshard", "import", "--cutover-file=cutover", *flags], Path("import.log"))
    wait_until(lambda: "ready for the cut-over" in Path("import.log").read_text(), "the end of the copy")
    Path("cutover").touch()
    if importer.wait(60) != 0:
        raise RuntimeError(Path("import.log").read_text())
etcd_process.kill()
etcd_process.wait()
shutil.rmtree("etcd")
cluster.run_kshard("backup", "second.backup").check_returncode()
cluster.kill_nodes(*SAMPLE_ROLES)

cluster = start_cluster("kshard")
cluster.run_kshard("restore", "second.backup").check_returncode()
seen_revision = cluster.put_key(KEY, "after the restore")
cluster.kill_nodes(*SAMPLE_ROLES)
check_successor(export_backup("initial.backup"), seen_revision)
