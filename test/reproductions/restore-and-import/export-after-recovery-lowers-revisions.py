#!/usr/bin/env python3
"""N536: one user recovers the catalog, and then loads an earlier backup into etcd. A resumed watch must expire.

CONTROL=1 omits the recovery.
"""

from export_steps import export_backup, start_cluster
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, run_command

KEY = "/registry/pods/default/object"

cluster = start_cluster("kshard")
cluster.put_key(KEY, "initial")
cluster.run_kshard("backup", "initial.backup").check_returncode()
if not IS_CONTROL:
    cluster.kill_nodes(*SAMPLE_ROLES)
    cluster.erase_disks(1, 2)
    cluster.recover_catalog()
    cluster.start_program("kshard", *SAMPLE_ROLES)
seen_revision = cluster.put_key(KEY, "after the backup")
cluster.kill_nodes(*SAMPLE_ROLES)

etcd = export_backup("initial.backup")
new_revision = etcd.put_key(KEY, "in etcd")
flags = [f"--rev={seen_revision + 1}", f"--endpoints={etcd.endpoints}"]
output = run_command("timeout", 8, "etcdctl", "watch", KEY, *flags).stdout
report_result(
    new_revision > seen_revision and "compacted" in output,
    f"a revision above {seen_revision}, and an expired watch",
    f"revision {new_revision}, and the output {output!r}",
)
