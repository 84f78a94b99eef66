#!/usr/bin/env python3
"""P8: node 6 of zone c is down for 75 s. Coordinator 3 loses power, and node 6 returns. 20 s later it loses power too.

After 75 s zone b fails, and zone c returns. Zones a and c must serve. In the control, node 6 returns before coordinator 3 stops.
"""

import time

from witness_cluster import IS_CONTROL, run_scenario
from zone_steps import check_zone_b_failure, start_cluster


def check_availability() -> bool:
    cluster = start_cluster((4, 5, 6))
    cluster.stop_nodes(6)
    time.sleep(75)
    if not IS_CONTROL:
        cluster.stop_nodes(3)
    time.sleep(3)
    cluster.start_nodes(6)
    time.sleep(10)
    if IS_CONTROL:
        cluster.stop_nodes(3)
    time.sleep(10)
    cluster.stop_nodes(6)
    cluster.clear_shared_memory(3, 6)
    time.sleep(75)
    return check_zone_b_failure(cluster, 3, 6)


run_scenario(check_availability)
