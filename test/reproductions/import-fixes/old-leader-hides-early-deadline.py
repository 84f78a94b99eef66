#!/usr/bin/env python3
"""N485: after an etcd restart, an import into nodes of v0.4.0 must not let a key expire before its lease.

CONTROL=1 omits the restart.
"""

import time

from import_harness import Migration
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, wait_until
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

EVENT_KEY = "/registry/events/default/event"
cluster = UpgradeCluster(SAMPLE_ROLES)
cluster.start_program(OLD_PROGRAM, *cluster.roles)
cluster.wait_until_ready()
migration = Migration(cluster, 5000)
lease = migration.source.run_etcdctl("lease", "grant", 35)["ID"]
migration.source.run_etcdctl("put", EVENT_KEY, "value", f"--lease={lease:x}")
migration.start_import()
time.sleep(15)
if not IS_CONTROL:
    migration.etcd.kill()
    migration.etcd.wait()
    migration.start_etcd("etcd")
migration.cutover_path.touch()


def is_cutover_delayed() -> bool:
    return "would expire before" in migration.log_path.read_text()


wait_until(lambda: is_cutover_delayed() or migration.importer.poll() is not None, "the cut-over or its delay")
if is_cutover_delayed():
    report_result(not IS_CONTROL, "a delay only after a restart of etcd", "a delayed cut-over")
migration.finish_import()
expiry_times: dict[str, float] = {}


def record_expiries() -> bool:
    for name, client in {"etcd": migration.source, "kshard": cluster}.items():
        if client.read_values(EVENT_KEY) == {}:
            expiry_times.setdefault(name, time.monotonic())
    return len(expiry_times) == 2


wait_until(record_expiries, "both expiries")
delay = expiry_times["kshard"] - expiry_times["etcd"]
report_result(delay > -3, "no early expiry", f"an expiry {delay:.1f} s after etcd's")
