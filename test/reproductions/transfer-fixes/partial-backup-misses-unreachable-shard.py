#!/usr/bin/env python3
"""After `shard remove 1`, shard 7 starts at a key such as /registry/pods0. It then loses its majority.

`backup --skip-unreachable` must save the other shards. CONTROL=1 moves the Secrets to shard 7 instead of the removal.
"""

import re
import subprocess
import time

from migration_harness import IS_CONTROL, PROGRAM, Cluster, run_etcdctl, run_test


def test_partial_backup() -> bool:
    cluster = Cluster(node_count=7)
    assert cluster.run_kshard("balancer", "off") == 0  # Keeps the replicas on their initial nodes.
    for resource in ("configmaps", "deployments", "events", "jobs", "leases", "minions", "pods", "secrets"):
        assert run_etcdctl(cluster.endpoints, "put", f"/registry/{resource}/shop/web", "value")
    arguments = ["move", "secrets", "--to=7"] if IS_CONTROL else ["shard", "remove", "1"]
    assert cluster.run_kshard(*arguments) == 0
    status = subprocess.check_output([PROGRAM, "status", "--endpoints", cluster.endpoints], text=True)
    print(status)
    replicas = sorted(map(int, re.findall(r"^7 +\d +(\d),(\d),(\d) ", status, re.MULTILINE)[0]))
    assert replicas[2] > 3, "two coordinators must survive"
    for node in replicas[1:]:
        cluster.processes[node].kill()
    time.sleep(10)
    # Without a later revision, the surviving replica can serve the backup.
    assert run_etcdctl(cluster.endpoints, "put", "/registry/leases/shop/web", "renewed")
    return cluster.run_kshard("backup", "partial.backup", "--skip-unreachable") == 0


run_test(test_partial_backup)
