#!/usr/bin/env python3
"""P8: the only storage node of zone c fails. Coordinator 3 restarts after 45 s, and stops after 90 s.

75 s later zone b fails, and coordinator 3 returns. Zone a has a majority of the shard, and must serve.
The control omits the restart.
With SECOND_NODE=1, zone c has a second storage node, which loses power and returns with coordinator 3.
"""

import os
import time

from witness_cluster import IS_CONTROL, run_scenario
from zone_steps import check_zone_b_failure, start_cluster


def check_availability() -> bool:
    second_nodes = (9,) if os.environ.get("SECOND_NODE") else ()
    cluster = start_cluster((4, 5, 6, *(second_nodes or (7,))))
    cluster.stop_nodes(6)
    time.sleep(45)
    if not IS_CONTROL:
        cluster.stop_nodes(3)
        cluster.start_nodes(3)
    time.sleep(45)
    cluster.stop_nodes(3, *second_nodes)
    if second_nodes:
        cluster.clear_shared_memory(3, *second_nodes)
    time.sleep(75)
    return check_zone_b_failure(cluster, 3, *second_nodes)


run_scenario(check_availability)
