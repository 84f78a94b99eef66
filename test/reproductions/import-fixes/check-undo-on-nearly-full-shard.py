#!/usr/bin/env python3
"""A nearly full shard accepts the updates of an undo, and refuses its creations and enlargements."""

import secrets

from operator_harness import SAMPLE_ROLES, Cluster, report_result, run_command, wait_until
from small_disks import get_free_mib, mount_disks

PREFIX = "/registry/configmaps/shop/"
cluster = Cluster(SAMPLE_ROLES)
mount_disks(cluster, 300, 4, 5, 6)
cluster.start_all_nodes()
saved = {"deleted": "right", "shrunk": secrets.token_hex(9000), "updated": "right", "leased": "right"}
for name, value in saved.items():
    cluster.put_key(PREFIX + name, value)
lease = cluster.run_etcdctl("lease", "grant", 900)["ID"]
cluster.run_etcdctl("put", PREFIX + "leased", "right", f"--lease={lease:x}")
backup_path = cluster.directory / "before.backup"
cluster.run_kshard("backup", backup_path).check_returncode()
for name in saved:
    cluster.put_key(PREFIX + name, "wrong")
cluster.run_etcdctl("del", PREFIX + "deleted")
for node in (4, 5, 6):
    filler_path = cluster.get_data_directory(node) / "filler"
    run_command("fallocate", "-l", f"{get_free_mib(cluster, node) - 45}M", filler_path).check_returncode()
wait_until(lambda: "shard 1 is nearly full" in str(cluster.get_status().get("problems")), "a nearly full shard")
for name in saved:
    cluster.run_kshard("restore", backup_path, "--prefix", PREFIX + name, "--overwrite", "--controller-manager-stopped")
response = cluster.run_etcdctl("txn", stdin=f'mod("{PREFIX}new") = "5"\n\n\nput {PREFIX}new value\n\n')
print("put in the failure branch:", response, cluster.last_error[-200:])
values = cluster.read_values(PREFIX)
expected = {PREFIX + "leased": "right", PREFIX + "shrunk": "wrong", PREFIX + "updated": "right"}
report_result(values == expected, str(expected), str(values)[:500])
