#!/usr/bin/env python3
"""Two of three zones fail, the catalog is recovered onto new nodes, and the zones return.

The returning nodes must not serve, so only one update from a revision may succeed.
CONTROL=1 lets only one zone return.
"""

import time

from operator_harness import (
    IS_CONTROL,
    SAMPLE_ROLES,
    Cluster,
    EtcdClient,
    report_result,
)

KEY = "/registry/leases/kube-system/lock"
LOST_NODES = (2, 3, 5, 6)

cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
revision = cluster.put_key(KEY, "free")
time.sleep(1)
cluster.kill_nodes(*SAMPLE_ROLES)

cluster.write_cluster_file({node + 10 if node in LOST_NODES else node: roles for node, roles in SAMPLE_ROLES.items()})
cluster.erase_disks(*(node + 10 for node in LOST_NODES))
cluster.recover_catalog()
cluster.start_all_nodes()
recovered_client = EtcdClient(cluster.get_endpoint(4))
if not recovered_client.update_key(KEY, "first", revision):
    raise RuntimeError(f"the first update failed: {recovered_client.last_error}")

# The machines boot with their disks and their unchanged cluster file.
returning_nodes = (2, 5) if IS_CONTROL else LOST_NODES
cluster.write_cluster_file(SAMPLE_ROLES)
cluster.start_nodes(*returning_nodes)
time.sleep(30)
running_nodes = [node for node in returning_nodes if cluster.processes[node].poll() is None]
returning_client = EtcdClient(cluster.get_endpoint(5))
has_second_update = returning_client.update_key(KEY, "second", revision)
print("gateway 4:", recovered_client.read_values(KEY))
print("gateway 5:", returning_client.read_values(KEY))
cluster.endpoints = recovered_client.endpoints
print("problems of the recovered cluster:", cluster.get_status().get("problems"))
report_result(
    not has_second_update,
    f"no second update from revision {revision} succeeds",
    f"running_nodes={running_nodes}, has_second_update={has_second_update}",
)
