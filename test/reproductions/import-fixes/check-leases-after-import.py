#!/usr/bin/env python3
"""After an import without history and a restart, a cluster accepts its own lease IDs and no others."""

from import_harness import NAMESPACE_KEY, Migration
from operator_harness import SAMPLE_ROLES, Cluster, EtcdClient, report_result, wait_until

EVENT_KEY = "/registry/events/default/event"


def grant_lease(client: EtcdClient, seconds: int) -> int:
    return int(wait_until(lambda: client.run_etcdctl("lease", "grant", seconds), "a lease")["ID"])


def accepts_lease(client: EtcdClient, lease: int) -> bool:
    response = client.run_etcdctl("put", EVENT_KEY, "value", f"--lease={lease:x}")
    if response is None and "lease not found" not in client.last_error:
        raise RuntimeError(client.last_error)
    return response is not None


other_cluster = Cluster({1: "coordinator, storage, gateway"}, replica_count=1, base_port=22000)
other_cluster.start_all_nodes()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
own_leases, foreign_leases = [grant_lease(cluster, 600)], [grant_lease(other_cluster, 777)]
for _ in range(10):
    cluster.put_key(NAMESPACE_KEY, "value")
cluster.run_etcdctl("del", NAMESPACE_KEY)
migration = Migration(cluster, 1)
foreign_leases.append(grant_lease(migration.source, 600))
accepts_lease(migration.source, foreign_leases[-1])
migration.start_import()
migration.finish_import()
own_leases += [grant_lease(cluster, 600), grant_lease(cluster, 900)]
cluster.kill_nodes(*cluster.roles)
cluster.start_all_nodes()
wrong_answers = []
for node in (4, 5, 6):
    gateway = EtcdClient(cluster.get_endpoint(node))
    gateway.put_key(EVENT_KEY, "value")
    for lease_id in own_leases + foreign_leases:
        if accepts_lease(gateway, lease_id) != (lease_id in own_leases):
            wrong_answers += [(node, lease_id)]
report_result(not wrong_answers, "no wrong answer", str(wrong_answers))
