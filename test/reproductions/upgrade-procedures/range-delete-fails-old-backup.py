#!/usr/bin/env python3
"""N416: in format version 5, `backup` of v0.4.0 fails during a range delete. CONTROL=1 uses this release's command."""

import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, run_command, start_process
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

cluster = UpgradeCluster(SAMPLE_ROLES)
cluster.start_program("kshard", *cluster.roles)
cluster.wait_until_ready()
endpoints = f"--endpoints={cluster.endpoints}"
run_command("kshard-bench", "load", endpoints, "--objects=60000", "--value-size=200").check_returncode()
deletion = ["etcdctl", endpoints, "del", "--prefix", "/registry/pods/", "--command-timeout=60s"]
start_process(deletion, cluster.directory / "deletion.log")
time.sleep(1.5)
backup = run_command("kshard" if IS_CONTROL else OLD_PROGRAM, "backup", cluster.directory / "kshard.backup", endpoints)
report_result(backup.returncode == 0, "exit status 0", str(backup.returncode))
