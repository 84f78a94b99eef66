#!/usr/bin/env python3
"""P8: zone c loses power for 90 s. Zone b fails, and zone c returns. Zones a and c are a healthy majority and must serve.

CONTROL=1 keeps zone c down for 5 s, so that its coordinator gets no override of its storage witnesses.
"""

import time

from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys((4, 5, 6), "storage") | {7: "gateway"}
    cluster = Cluster(roles, zones={node: "abc"[(node - 1) % 3] for node in roles})
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    time.sleep(12)
    cluster.stop_nodes(3, 6)
    cluster.clear_shared_memory(3, 6)
    time.sleep(5 if IS_CONTROL else 90)
    if not wait_until(lambda: cluster.put_value("without-zone-c"), 10):
        raise TimeoutError("no put succeeds without zone c")
    cluster.stop_nodes(2, 5)
    cluster.start_nodes(3, 6)
    longest_stall = cluster.measure_longest_stall(45)
    print(*cluster.find_in_log(3, ".*WARN.*")[-2:], sep="\n")
    return longest_stall < 15


run_scenario(check_availability)
