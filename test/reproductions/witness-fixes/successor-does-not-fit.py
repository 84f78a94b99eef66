#!/usr/bin/env python3
"""RC4, P8: a catalog recovery with one rolled-back storage node, on disks that are 55% full.

Nodes 5 and 6 are an intact majority. Node 6 has missed the last write. CONTROL=1 omits the rollback.
"""

import os
import subprocess
import time

import recovery_steps as steps
from witness_cluster import IS_CONTROL, Cluster, run_scenario, run_shell, wait_until


def check_availability() -> bool:
    cluster = Cluster(steps.SAMPLE_ROLES)
    cluster.gateway = 5
    for node in 4, 5, 6:
        steps.create_volume(node, "800M")
    cluster.start_nodes(*steps.SAMPLE_ROLES)
    cluster.wait_until_safe()
    for index in range(380):
        command = ["etcdctl", "--endpoints=127.0.0.1:22005", "put", f"/registry/secrets/default/{index}"]
        subprocess.check_output(command, input=os.urandom(1 << 20))
    time.sleep(3)
    steps.take_snapshot(4)
    cluster.put_value("old")
    time.sleep(2)
    cluster.stop_nodes(6)
    if not wait_until(lambda: cluster.put_value("new"), 60):
        raise TimeoutError("no put succeeds with nodes 4 and 5")
    cluster.stop_nodes(1, 2, 3, 4, 5)
    cluster.clear_shared_memory(*steps.SAMPLE_ROLES)
    steps.erase_disks(2, 3)
    if not IS_CONTROL:
        steps.restore_snapshot(4)
    run_shell("df -m data-[456]")
    steps.recover_catalog(steps.SAMPLE_ROLES)
    cluster.start_nodes(*steps.SAMPLE_ROLES)
    wait_until(cluster.get_value, 60)
    value = cluster.get_value()
    print("problems:", cluster.get_status().get("problems"))
    run_shell("df -m data-[456]; tail -n 4 node-[456].log")
    print(f"expected 'new' within 60 s, got {value!r}")
    return value == "new"


run_scenario(check_availability)
