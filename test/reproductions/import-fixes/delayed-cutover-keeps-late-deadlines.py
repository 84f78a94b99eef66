#!/usr/bin/env python3
"""N483: once the cut-over is requested, the import never reads the stored deadlines again.

An etcd restart delays the cut-over until format version 5, and the storage nodes are down for 20 s of that time.
CONTROL=1 has that outage before the request. FORMAT=5 has it in the quiet period of a new cluster.
"""

import os
import time

from import_harness import Migration
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, wait_until
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

EVENT_KEY = "/registry/events/default/event"
is_upgraded = os.environ.get("FORMAT") != "5"
cluster = UpgradeCluster(SAMPLE_ROLES)
cluster.start_program(OLD_PROGRAM if is_upgraded else "kshard", *cluster.roles)
cluster.wait_until_ready()
if is_upgraded:
    cluster.upgrade_nodes(*cluster.roles)
migration = Migration(cluster, 5000)


def put_leased_key(key: str, seconds: int) -> None:
    lease = migration.source.run_etcdctl("lease", "grant", seconds)["ID"]
    migration.source.run_etcdctl("put", key, "value", f"--lease={lease:x}")


def restart_storage_nodes() -> None:
    cluster.kill_nodes(4, 5, 6)
    time.sleep(20)
    cluster.start_program("kshard", 4, 5, 6)
    wait_until(cluster.get_status, "the status")
    time.sleep(3)


put_leased_key("/registry/events/default/other", 3600)
migration.start_import(quiet_seconds=3 if is_upgraded else 15)
if is_upgraded:
    time.sleep(3)
    migration.etcd.kill()
    migration.etcd.wait()
    migration.start_etcd("etcd")
put_leased_key(EVENT_KEY, 60 if is_upgraded else 90)
if IS_CONTROL:
    restart_storage_nodes()
    if is_upgraded:
        cluster.run_kshard("finish-upgrade").check_returncode()
migration.cutover_path.touch()
if is_upgraded and not IS_CONTROL:
    wait_until(lambda: "would expire before" in migration.log_path.read_text(), "the delay of the cut-over")
else:
    time.sleep(7)
if not IS_CONTROL:
    restart_storage_nodes()
if is_upgraded and not IS_CONTROL:
    cluster.run_kshard("finish-upgrade").check_returncode()
migration.finish_import()
wait_until(lambda: migration.source.read_values(EVENT_KEY) == {}, "the expiry in etcd", timeout=100)
source_expiry_time = time.monotonic()
wait_until(lambda: cluster.read_values(EVENT_KEY) == {}, "the expiry in kshard")
delay = time.monotonic() - source_expiry_time
report_result(delay < 4, "an expiry within 3 s of etcd's", f"{delay:.1f} s later")
