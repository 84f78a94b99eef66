#!/usr/bin/env python3
"""`backup --skip-unreachable` of a healthy cluster must wait for a range delete, and save the other keys of its shard.

CONTROL=1 omits the flag.
"""

from deletion_cluster import DeletionCluster
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result

cluster = DeletionCluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.load_keys("/registry/pods/default/", 10)
cluster.load_keys("/registry/secrets/default/", 100)
cluster.run_kshard("move", "secrets", "--to=2").check_returncode()
cluster.load_keys("/registry/events/default/", 100_000)
cluster.start_deletion("/registry/events/")
backup = cluster.run_kshard("backup", "current.backup", *([] if IS_CONTROL else ["--skip-unreachable"]))
report_result("saved 110 objects" in backup.stdout, "saved 110 objects", backup.stdout.splitlines()[-1])
