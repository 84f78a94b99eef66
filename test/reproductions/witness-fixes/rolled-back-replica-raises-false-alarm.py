#!/usr/bin/env python3
"""RC6: after a catalog recovery without any loss, a rolled-back replica counts as a fork.

CONTROL=1 omits the rollback.
"""

import time

import recovery_steps as steps
from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until


def check_alarms() -> bool:
    cluster = Cluster(steps.SAMPLE_ROLES)
    steps.create_volume(4)
    cluster.start_nodes(*steps.SAMPLE_ROLES)
    cluster.wait_until_safe()
    if not cluster.put_value("old"):
        raise RuntimeError("the put of 'old' failed")
    cluster.stop_nodes(4, 5, 6)
    steps.take_snapshot(4)
    cluster.start_nodes(4, 5, 6)
    if not wait_until(lambda: cluster.put_value("new"), 60):
        raise TimeoutError("no put succeeds after the restart")
    time.sleep(2)
    cluster.stop_nodes(*steps.SAMPLE_ROLES)
    cluster.clear_shared_memory(*steps.SAMPLE_ROLES)
    steps.erase_disks(2, 3)
    if not IS_CONTROL:
        steps.restore_snapshot(4)
    steps.recover_catalog(steps.SAMPLE_ROLES)
    cluster.start_nodes(*steps.SAMPLE_ROLES)
    time.sleep(10)
    is_safe = cluster.run_kshard("status --wait-until-safe 20s", 30) is not None
    print(f"expected: a safe cluster; got: {cluster.get_value()!r}, {cluster.get_status().get('problems')}")
    return is_safe


run_scenario(check_alarms)
