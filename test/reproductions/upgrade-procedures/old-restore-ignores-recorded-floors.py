#!/usr/bin/env python3
"""N432: `restore` of v0.4.0 continues below restores that this release has recorded on the same machine.

This release restores a backup, and then a backup of that cluster. The operator returns to v0.4.0 with the second file.
CONTROL=1 passes --min-revision, as docs/upgrades.md requires.
"""

from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, run_command
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

KEY = "/registry/pods/a/pod"


def create_cluster(program: str) -> UpgradeCluster:
    created = UpgradeCluster(SAMPLE_ROLES)
    created.start_program(program, *created.roles)
    created.wait_until_ready()
    return created


cluster = create_cluster("kshard")
earlier_revision = cluster.put_key(KEY, "saved")
backup_paths = [cluster.directory / "first.backup", cluster.directory / "second.backup"]
for backup_path in backup_paths:
    cluster.run_kshard("backup", backup_path).check_returncode()
    cluster.kill_nodes(*cluster.roles)
    cluster = create_cluster("kshard")
    cluster.run_kshard("restore", backup_path).check_returncode()
    earlier_revision = cluster.put_key(KEY, "earlier")
cluster.kill_nodes(*cluster.roles)

cluster = create_cluster(OLD_PROGRAM)
flags = [f"--min-revision={earlier_revision}"] if IS_CONTROL else []
run_command(OLD_PROGRAM, "restore", backup_paths[1], "--endpoints", cluster.endpoints, *flags).check_returncode()
later_revision = cluster.put_key(KEY, "later")
watch = run_command("timeout", 5, "etcdctl", "--endpoints", cluster.endpoints, "watch", KEY, "--rev", earlier_revision)
is_expired = "compacted" in watch.stdout
report_result(
    later_revision > earlier_revision and is_expired,
    f"a revision above {earlier_revision}, and an expired watch",
    f"revision {later_revision}, and {'an expired' if is_expired else 'a silent'} watch",
)
