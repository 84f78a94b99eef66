#!/usr/bin/env python3
"""P6, BK11: one catalog recovery, whose steps 3 to 5 ran twice, and then a restore of the backup from before it.

Lost storage node 5 is removed from the cluster file, as step 2 allows.
The restored cluster must issue higher revisions than the recovered one. CONTROL=1 runs the steps once.
"""

import json

import recovery_steps as steps
from witness_cluster import ALL_ROLES, IS_CONTROL, KEY, Cluster, run_scenario, run_shell, wait_until

NODES = (1, 2, 3, 4)


def start_and_write(cluster: Cluster) -> int:
    """Returns the revision of the write."""
    cluster.start_nodes(*(node for node in NODES if node not in cluster.processes))
    if not wait_until(lambda: cluster.put_value("probe"), 60):
        raise TimeoutError("no put succeeds within 60 s")
    return int(json.loads(cluster.run_client(f"etcdctl put {KEY} value -w json", 10) or "")["header"]["revision"])


def check_revisions() -> bool:
    cluster = Cluster(dict.fromkeys(NODES, ALL_ROLES) | {4: "storage", 5: "storage"}, shard_count=5)
    cluster.gateway = 1
    cluster.start_nodes(5)
    start_and_write(cluster)
    cluster.wait_until_safe()
    if cluster.run_kshard("backup cluster.backup", 30) is None:
        raise RuntimeError("the backup failed")
    cluster.stop_nodes(*NODES, 5)
    steps.erase_disks(2, 3)
    run_shell("sed -i '/id: 5,/d' cluster.yaml")
    steps.recover_catalog(NODES)
    if not IS_CONTROL:
        steps.recover_catalog(NODES, "second.plan")
    recovered_revision = start_and_write(cluster)

    cluster.stop_nodes(*NODES)
    steps.erase_disks(*NODES)
    cluster.start_nodes(*NODES)
    cluster.wait_until_safe()
    if cluster.run_kshard("restore cluster.backup", 60) is None:
        raise RuntimeError("the restore failed")
    restored_revision = start_and_write(cluster)
    print(f"expected: a revision above {recovered_revision}; got: {restored_revision}")
    return restored_revision > recovered_revision


run_scenario(check_revisions)
