#!/usr/bin/env python3
"""BK11, IM1, IM6 and UN4: passes objects through an undo, an upgrade, a restore, a return to etcd and an import."""

import time

from export_steps import export_backup, start_cluster
from operator_harness import SAMPLE_ROLES, EtcdClient, report_result, run_command, wait_until
from upgrade_cluster import OLD_PROGRAM

EVENT_KEY, TTL_SECONDS = "/registry/events/shop/event", 70
expected = {"/registry/namespaces/shop": "a", "/registry/example.com/items/shop/b": "b" * 1500000, "/registry/é/ü": "c"}
failures: list[str] = []
revisions: list[int] = []


def check_store(client: EtcdClient, step: str) -> None:
    if client.read_values("/registry/") != expected:
        failures.append(f"the objects differ after the {step}")
    for revision in revisions:
        flags = ["--prefix", f"--rev={revision}", f"--endpoints={client.endpoints}"]
        if "compacted" not in run_command("timeout", 3, "etcdctl", "watch", "/quiet/", *flags, is_quiet=True).stdout:
            failures.append(f"a watch from revision {revision} survives the {step}")
    revisions.append(client.put_key("/outside", step))


cluster = start_cluster(OLD_PROGRAM)
for key, value in expected.items():
    cluster.put_key(key, value)
expected[EVENT_KEY], expiry_time = "event", time.monotonic() + TTL_SECONDS
cluster.run_etcdctl("put", EVENT_KEY, "event", f"--lease={cluster.run_etcdctl('lease', 'grant', TTL_SECONDS)['ID']:x}")
time.sleep(15)
cluster.upgrade_nodes(1, 2, 3, 4)
revisions.append(cluster.put_key("/outside", "initial"))
cluster.run_etcdctl("del", EVENT_KEY)
cluster.run_kshard("backup", "past.backup", f"--revision={revisions[0]}").check_returncode()
cluster.run_kshard("restore", "past.backup", "--namespace=shop").check_returncode()
cluster.upgrade_nodes(5, 6)
cluster.run_kshard("finish-upgrade").check_returncode()
cluster.run_kshard("backup", "upgraded.backup").check_returncode()
backup_time = time.monotonic()
cluster.kill_nodes(*SAMPLE_ROLES)

cluster = start_cluster("kshard")
time.sleep(10)
cluster.run_kshard("restore", "upgraded.backup").check_returncode()
expiry_time += time.monotonic() - backup_time
check_store(cluster, "restore")
time.sleep(15)
cluster.run_kshard("backup", "final.backup").check_returncode()
backup_time = time.monotonic()
cluster.kill_nodes(*SAMPLE_ROLES)

etcd = export_backup("final.backup")
expiry_time += time.monotonic() - backup_time
check_store(etcd, "return to etcd")

cluster = start_cluster("kshard")
cluster.run_kshard("import", f"--source-endpoints={etcd.endpoints}", "--quiet-period=0s").check_returncode()
imported_revision = revisions.pop()
check_store(cluster, "import")
if revisions != sorted(revisions) or not revisions[-2] < imported_revision < revisions[-1]:
    failures.append(f"revisions {revisions}, and {imported_revision} in etcd")
wait_until(lambda: cluster.read_values(EVENT_KEY) == {}, "the expiry", 120)
growth = time.monotonic() - expiry_time
report_result(not failures and 19 < growth < 44, "a TTL that grows by 20 to 40 s", f"{growth:.1f} s, {failures}")
