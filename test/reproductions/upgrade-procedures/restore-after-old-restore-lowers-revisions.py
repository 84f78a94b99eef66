#!/usr/bin/env python3
"""N414: a restore continues below the revisions of one earlier restore that v0.4.0 ran, and a watch misses events.

One user on one machine restores a backup with v0.4.0, upgrades that cluster, and restores the same backup again.
CONTROL=1 runs the first restore with this release's command.
"""

from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, run_command
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

KEY = "/registry/pods/a/pod"


def create_cluster(program: str) -> UpgradeCluster:
    created = UpgradeCluster(SAMPLE_ROLES)
    created.start_program(program, *created.roles)
    created.wait_until_ready()
    return created


cluster = create_cluster(OLD_PROGRAM)
cluster.put_key(KEY, "saved")
backup_path = cluster.directory / "first.backup"
cluster.run_kshard("backup", backup_path).check_returncode()
cluster.kill_nodes(*cluster.roles)

cluster = create_cluster(OLD_PROGRAM)
first_program = "kshard" if IS_CONTROL else OLD_PROGRAM
run_command(first_program, "restore", backup_path, "--endpoints", cluster.endpoints).check_returncode()
cluster.upgrade_nodes(*cluster.roles)
cluster.run_kshard("finish-upgrade").check_returncode()
earlier_revision = cluster.put_key(KEY, "earlier")
cluster.kill_nodes(*cluster.roles)

cluster = create_cluster("kshard")
cluster.run_kshard("restore", backup_path).check_returncode()
later_revision = cluster.put_key(KEY, "later")
watch = run_command("timeout", 5, "etcdctl", "--endpoints", cluster.endpoints, "watch", KEY, "--rev", earlier_revision)
is_expired = "compacted" in watch.stdout
report_result(
    later_revision > earlier_revision and is_expired,
    f"a revision above {earlier_revision}, and an expired watch",
    f"revision {later_revision}, and {'an expired' if is_expired else 'a silent'} watch",
)
