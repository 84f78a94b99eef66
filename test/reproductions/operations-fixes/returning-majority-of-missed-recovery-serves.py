#!/usr/bin/env python3
"""The catalog is recovered from disks that missed one recovery. Two lost zones then return.

Only one update from a revision may succeed. CONTROL=1 recovers from disks that missed nothing.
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
if not IS_CONTROL:
    cluster.detach_disks("original", 1, 4)
cluster.erase_disks(2)
cluster.recover_catalog()
cluster.start_all_nodes()
time.sleep(5)
cluster.kill_nodes(*SAMPLE_ROLES)
if not IS_CONTROL:
    cluster.attach_disks("original", 1, 4)

cluster.write_cluster_file({node + 10 if node in LOST_NODES else node: roles for node, roles in SAMPLE_ROLES.items()})
cluster.erase_disks(*(node + 10 for node in LOST_NODES))
cluster.recover_catalog()
cluster.start_all_nodes()
recovered_client = EtcdClient(cluster.get_endpoint(4))
if not recovered_client.update_key(KEY, "first", revision):
    raise RuntimeError(f"the first update failed: {recovered_client.last_error}")

cluster.write_cluster_file(SAMPLE_ROLES)
cluster.start_nodes(*LOST_NODES)
time.sleep(20)
has_second_update = EtcdClient(cluster.get_endpoint(5)).update_key(KEY, "second", revision)
print("gateway 4:", recovered_client.read_values(KEY))
report_result(
    not has_second_update,
    f"no second update from revision {revision}",
    f"has_second_update={has_second_update}",
)
