#!/usr/bin/env python3
"""Imports a key with a lease from etcd. A put with etcd's lease ID must fail, and an undo of a deletion must succeed.

In the control, the key is written again with a lease of kshard after the import, so the put must succeed.
"""

from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, EtcdClient, report_result, start_process
from private_state import isolate_state

PREFIX = "/registry/events/shop/"
KEY = PREFIX + "event"


def put_leased_key(client: EtcdClient, key: str) -> None:
    lease_id = client.run_etcdctl("lease", "grant", 3600)["ID"]
    if not client.run_etcdctl("put", key, "value", f"--lease={lease_id:x}"):
        raise RuntimeError(f"the put of {key} failed: {client.last_error}")


isolate_state()
start_process(["etcd", "--data-dir=etcd"], Path("etcd.log"))
source = EtcdClient("127.0.0.1:2379")
for index in range(100):
    source.put_key(f"/registry/secrets/shop/{index}", "value")
put_leased_key(source, KEY)
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.run_kshard("import", f"--source-endpoints={source.endpoints}", "--quiet-period=2s").check_returncode()
put_leased_key(cluster, KEY if IS_CONTROL else PREFIX + "other")
imported_id = cluster.run_etcdctl("get", KEY)["kvs"][0].get("lease", 0)
print(f"the key has the lease ID {imported_id:x}")
cluster.run_kshard("backup", "imported.backup").check_returncode()
failures = []
is_accepted = bool(cluster.run_etcdctl("put", KEY, "updated", f"--lease={imported_id:x}"))
if is_accepted != IS_CONTROL:
    failures.append(f"put with the lease ID {imported_id:x}: {cluster.last_error or 'accepted'}")
cluster.run_etcdctl("del", KEY)
cluster.run_kshard("restore", "imported.backup", f"--prefix={PREFIX}")
if KEY not in (cluster.read_values(PREFIX) or {}):
    failures.append("the undo did not restore the key")
report_result(not failures, "no failure", str(failures))
