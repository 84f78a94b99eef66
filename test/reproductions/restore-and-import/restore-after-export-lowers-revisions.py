#!/usr/bin/env python3
"""N535: one user restores a backup, returns to etcd, and restores that backup again. Revisions must not fall.

CONTROL=1 omits the return to etcd.
"""

from export_steps import export_backup, start_cluster
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, run_command

KEY = "/registry/pods/default/object"

cluster = start_cluster("kshard")
cluster.put_key(KEY, "initial")
cluster.run_kshard("backup", "initial.backup").check_returncode()
cluster.kill_nodes(*SAMPLE_ROLES)

cluster = start_cluster("kshard")
cluster.run_kshard("restore", "initial.backup").check_returncode()
seen_revision = cluster.put_key(KEY, "after the first restore")
cluster.run_kshard("backup", "final.backup").check_returncode()
cluster.kill_nodes(*SAMPLE_ROLES)
if not IS_CONTROL:
    seen_revision = export_backup("final.backup").put_key(KEY, "in etcd")

cluster = start_cluster("kshard")
cluster.run_kshard("restore", "initial.backup").check_returncode()
new_revision = cluster.put_key(KEY, "after the second restore")
flags = [f"--rev={seen_revision + 1}", f"--endpoints={cluster.endpoints}"]
output = run_command("timeout", 8, "etcdctl", "watch", KEY, *flags).stdout
report_result(
    new_revision > seen_revision and "compacted" in output,
    f"a revision above {seen_revision}, and an expired watch",
    f"revision {new_revision}, and the output {output!r}",
)
