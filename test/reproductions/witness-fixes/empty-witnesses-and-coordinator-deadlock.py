#!/usr/bin/env python3
"""P8, docs/failures.md: storage nodes that return empty do not count as witnesses of a restarted coordinator.

CONTROL=1 keeps their data directories.
"""

from witness_cluster import IS_CONTROL, Cluster, run_scenario, run_shell, wait_until


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator")
    roles |= dict.fromkeys((4, 5, 6), "storage, gateway")
    cluster = Cluster(roles)
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    cluster.stop_nodes(1, 2, 4, 5)
    if not IS_CONTROL:
        run_shell("rm -r data-4 data-5")
    cluster.start_nodes(2, 4, 5)
    has_catalog_leader = wait_until(cluster.get_status, 45)
    print(f"status succeeds: expected True, got {has_catalog_leader}")
    print(*cluster.find_in_log(2, ".*WARN.*")[-2:], sep="\n")
    return has_catalog_leader


run_scenario(check_availability)
