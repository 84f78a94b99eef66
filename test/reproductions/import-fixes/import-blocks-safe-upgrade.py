#!/usr/bin/env python3
"""N484: a delayed import asks for an upgrade, whose `status --wait-until-safe` waits for the end of that import.

The control omits the import.
"""

import time

from import_harness import Migration
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, wait_until
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

cluster = UpgradeCluster(SAMPLE_ROLES)
cluster.start_program(OLD_PROGRAM, *cluster.roles)
cluster.wait_until_ready()
cluster.upgrade_nodes(2, 3, 4, 5, 6)
if not IS_CONTROL:
    migration = Migration(cluster, 5000)
    lease = migration.source.run_etcdctl("lease", "grant", 3600)["ID"]
    migration.source.run_etcdctl("put", "/registry/events/default/event", "value", f"--lease={lease:x}")
    migration.start_import()
    time.sleep(10)
    migration.etcd.kill()
    migration.etcd.wait()
    migration.start_etcd("etcd")
    migration.cutover_path.touch()
    wait_until(lambda: "would expire before" in migration.log_path.read_text(), "the delay of the cut-over")
    if "kshard import --abort" in migration.log_path.read_text():
        migration.importer.terminate()
        migration.importer.wait()
        cluster.run_kshard("import", "--abort").check_returncode()
cluster.stop_node(1)
cluster.start_program("kshard", 1)
exit_status = cluster.run_kshard("status", "--wait-until-safe=20s").returncode
report_result(exit_status == 0, "exit status 0", str(exit_status))
