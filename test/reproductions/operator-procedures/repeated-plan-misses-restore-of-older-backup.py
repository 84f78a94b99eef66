#!/usr/bin/env python3
"""As N181, but the cluster of the plan was itself restored, and its source's backup is restored again.

The repeated plan must be refused, or continue above the last restore. CONTROL=1 restores the cluster's own backup.
"""

import subprocess
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, find_confirmation, report_result, run_command
from private_state import isolate_state

KEY = "/registry/pods/default/a"
COMMAND = ["kshard", "recover", "catalog"]


def write_plan() -> int:
    """Returns the exit status of the confirmed command."""
    reports = [Path(f"node-{node}.report") for node in SAMPLE_ROLES]
    for node, path in zip(SAMPLE_ROLES, reports, strict=True):
        path.write_bytes(subprocess.check_output([*COMMAND, "inspect", *damaged.get_node_flags(node)]))
    command = [*COMMAND, "plan", f"--cluster-file={damaged.cluster_file}", "--output=recovery.plan", *reports]
    return run_command(*command, "--confirm", find_confirmation(run_command(*command, is_quiet=True))).returncode


def start_restored_cluster(path: str) -> Cluster:
    cluster = Cluster(SAMPLE_ROLES)
    cluster.start_all_nodes()
    cluster.run_kshard("restore", path).check_returncode()
    return cluster


isolate_state()
original = Cluster(SAMPLE_ROLES)
original.start_all_nodes()
original.put_key(KEY, "original")
original.run_kshard("backup", "original.backup").check_returncode()
original.kill_nodes(*SAMPLE_ROLES)
damaged = start_restored_cluster("original.backup")
damaged.run_kshard("backup", "own.backup").check_returncode()
damaged.kill_nodes(*SAMPLE_ROLES)
damaged.erase_disks(2, 3)
if write_plan() != 0:
    raise RuntimeError("the first plan failed")
time.sleep(5)
substitute = start_restored_cluster("own.backup" if IS_CONTROL else "original.backup")
seen_revision = substitute.put_key(KEY, "restored")
substitute.kill_nodes(*SAMPLE_ROLES)
if write_plan() != 0:
    report_result(True, "a refusal or higher revisions", "a refusal")
for node_id in SAMPLE_ROLES:
    run_command(*COMMAND, "apply", "recovery.plan", *damaged.get_node_flags(node_id), is_quiet=True).check_returncode()
damaged.start_all_nodes()
new_revision = damaged.put_key(KEY, "recovered")
report_result(new_revision > seen_revision, f"a refusal or a revision above {seen_revision}", str(new_revision))
