#!/usr/bin/env python3
"""Old data replaces a cluster, with the last revision that clients saw as --min-revision.

A watch and a list from that revision must expire. MODE=restore restores a backup instead of
recovering the catalog. CONTROL=1 passes a --min-revision that is higher by 1.
"""

import os

from operator_harness import IS_CONTROL, Cluster, report_result, run_command

PREFIX = "/registry/pods/"
NODES = (1, 2, 3)

cluster = Cluster(dict.fromkeys(NODES, "coordinator, storage, gateway"))
cluster.start_all_nodes()
cluster.put_key(PREFIX + "default/a", "old")
cluster.run_kshard("backup", "old.backup", is_quiet=True).check_returncode()
cluster.kill_nodes(*NODES)
cluster.detach_disks("original", 2, 3)
for _ in range(2):
    cluster.recover_catalog()
    cluster.start_all_nodes()
    revision = cluster.put_key(PREFIX + "default/a", "new")
    cluster.kill_nodes(*NODES)
    cluster.erase_disks(2, 3)
cluster.erase_disks(1)

flag = f"--min-revision={revision + IS_CONTROL}"
if os.environ.get("MODE") == "restore":
    cluster.start_all_nodes()
    cluster.run_kshard("restore", "old.backup", flag).check_returncode()
else:
    cluster.attach_disks("original", 2, 3)
    cluster.recover_catalog(flag)
    cluster.start_all_nodes()
cluster.put_key(PREFIX + "default/b", "later")
print(f"list at {revision}:", cluster.read_values(PREFIX, f"--rev={revision}"))
watch = run_command(
    *("timeout", 3, "etcdctl", f"--endpoints={cluster.endpoints}"),
    *("watch", "--prefix", PREFIX, f"--rev={revision + 1}"),
)
report_result("compacted" in watch.stdout, "an expired watch", repr(watch.stdout))
