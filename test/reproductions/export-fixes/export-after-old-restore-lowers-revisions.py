#!/usr/bin/env python3
"""N551: one user restores a backup with kshard-v0.4.0, and later returns to etcd with that backup.

CONTROL=1 runs the restore with the current program.
"""

from export_steps import export_backup, start_cluster
from operator_harness import IS_CONTROL, SAMPLE_ROLES, run_command
from revision_checks import KEY, check_successor

program = "kshard" if IS_CONTROL else "kshard-v0.4.0"
cluster = start_cluster(program)
cluster.put_key(KEY, "initial")
run_command(program, "backup", "initial.backup", "--endpoints", cluster.endpoints).check_returncode()
cluster.kill_nodes(*SAMPLE_ROLES)

cluster = start_cluster(program)
run_command(program, "restore", "initial.backup", "--endpoints", cluster.endpoints).check_returncode()
seen_revision = cluster.put_key(KEY, "after the restore")
cluster.kill_nodes(*SAMPLE_ROLES)
check_successor(export_backup("initial.backup"), seen_revision)
