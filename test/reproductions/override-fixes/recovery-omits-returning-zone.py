#!/usr/bin/env python3
"""P8: all machines restart, and coordinators 1 and 2 lose their disks. After a catalog recovery, only zones a and b start.

After 80 s zone b fails, and zone c starts. Zones a and c must serve. In the control, zone c first runs for 5 s after the recovery.
"""

import os
import time

from private_state import isolate_state
from recovery_steps import erase_disks, recover_catalog
from witness_cluster import IS_CONTROL, run_scenario
from zone_steps import check_zone_b_failure, start_cluster


def check_availability() -> bool:
    isolate_state()
    cluster = start_cluster((4, 5, 6))
    nodes = list(cluster.processes)
    cluster.stop_nodes(*nodes)
    erase_disks(1, 2)
    cluster.clear_shared_memory(*nodes)
    recover_catalog(range(1, 7))
    if names := [name for _, _, names in os.walk("/dev/shm") for name in names]:
        raise RuntimeError(f"the recovery has written {names} to a /dev/shm that is not the node's")
    cluster.start_nodes(1, 2, 4, 5, cluster.gateway)
    if IS_CONTROL:
        cluster.start_nodes(3, 6)
        time.sleep(5)
        cluster.stop_nodes(3, 6)
        cluster.clear_shared_memory(3, 6)
    time.sleep(80)
    return check_zone_b_failure(cluster, 3, 6)


run_scenario(check_availability)
