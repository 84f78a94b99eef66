#!/usr/bin/env python3
"""N412: in format version 5, a nearly full shard refuses the updates of `restore --overwrite`.

CONTROL=1 omits the activation.
"""

from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, run_command, wait_until
from small_disks import get_free_mib, mount_disks
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

KEY = "/registry/configmaps/shop/settings"
cluster = UpgradeCluster(SAMPLE_ROLES)
mount_disks(cluster, 600, 4, 5, 6)
cluster.start_program(OLD_PROGRAM, *cluster.roles)
cluster.wait_until_ready()
cluster.upgrade_nodes(*cluster.roles)
if not IS_CONTROL:
    cluster.run_kshard("finish-upgrade").check_returncode()
revision, backup_path = cluster.put_key(KEY, "right"), cluster.directory / "before.backup"
cluster.run_kshard("backup", backup_path).check_returncode()
for node in (4, 5, 6):
    filler_path = cluster.get_data_directory(node) / "filler"
    run_command("fallocate", "-l", f"{get_free_mib(cluster, node) - 80}M", filler_path).check_returncode()
wait_until(lambda: "shard 1 is nearly full" in str(cluster.get_status().get("problems")), "a nearly full shard")
if not cluster.update_key(KEY, "wrong", revision):
    raise RuntimeError(f"the conditional update failed: {cluster.last_error}")
cluster.run_kshard("restore", backup_path, "--prefix", KEY, "--overwrite", "--controller-manager-stopped")
values = cluster.read_values(KEY)
report_result(values == {KEY: "right"}, "the value 'right'", str(values))
