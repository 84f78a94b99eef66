#!/usr/bin/env python3
"""RC1, RC4, DU3: a catalog recovery detects the rolled-back disk of node 4, and nodes 1 and 5 start last.

The disks of nodes 1, 5 and 6 are intact, and that of node 5 has the last write. CONTROL=1 omits the rollback.
"""

import signal
import time

import recovery_steps as steps
from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until


def check_durability() -> bool:
    cluster = Cluster(steps.SAMPLE_ROLES)
    steps.create_volume(4)
    cluster.start_nodes(*steps.SAMPLE_ROLES)
    cluster.wait_until_safe()
    if not cluster.put_value("old"):
        raise RuntimeError("the put of 'old' failed")
    cluster.stop_nodes(4, signal_number=signal.SIGTERM)
    steps.take_snapshot(4)
    cluster.stop_nodes(6)
    cluster.start_nodes(4)
    cluster.gateway = 5
    if not wait_until(lambda: cluster.put_value("new"), 60):
        raise TimeoutError("no put succeeds with nodes 4 and 5")
    time.sleep(2)
    cluster.stop_nodes(1, 2, 3, 4, 5)
    cluster.clear_shared_memory(*steps.SAMPLE_ROLES)
    steps.erase_disks(2, 3)
    if not IS_CONTROL:
        steps.restore_snapshot(4)

    steps.recover_catalog(steps.SAMPLE_ROLES)
    cluster.gateway = 6
    cluster.start_nodes(2, 3, 4, 6)
    time.sleep(8)
    cluster.start_nodes(1, 5)
    time.sleep(5)
    wait_until(cluster.get_value, 30)
    value = cluster.get_value()
    print("problems:", cluster.get_status().get("problems"))
    print(f"expected 'new', got {value!r}")
    return value == "new"


run_scenario(check_durability)
