#!/usr/bin/env python3
"""P8: in deploy/cluster.yaml with a fourth storage node, a coordinator that reboots during a zone outage never rejoins.

CONTROL=1 keeps its /dev/shm.
"""

from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator")
    roles |= dict.fromkeys((4, 5, 6, 7), "storage, gateway")
    cluster = Cluster(roles, dict(zip(roles, "abcaabc", strict=True)), shard_count=4)
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    cluster.stop_nodes(1, 4, 5)
    if not wait_until(lambda: cluster.put_value("before"), 20):
        raise TimeoutError("no put succeeds without zone a")
    cluster.stop_nodes(2)
    if not IS_CONTROL:
        cluster.clear_shared_memory(2)
    cluster.start_nodes(2)
    longest_stall = cluster.measure_longest_stall(45)
    print(*cluster.find_in_log(2, ".*WARN.*")[-2:], sep="\n")
    return longest_stall < 15


run_scenario(check_availability)
