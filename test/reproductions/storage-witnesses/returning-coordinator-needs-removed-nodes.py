#!/usr/bin/env python3
"""P8: a coordinator that was down while two storage nodes were replaced waits for the removed nodes.

CONTROL=1 adds the new storage nodes, but keeps the old ones. REBOOT=1 also tries --accept-copied-disk.
KILL=1 kills the old storage nodes one at a time, and leaves their replacement to the controller.
"""

import os
import signal
import time

from changing_cluster import ChangingCluster
from witness_cluster import IS_CONTROL, run_scenario


def check_availability() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys(range(4, 9), "storage")
    settings = "dead_node_timeout: 10s" if os.environ.get("KILL") else ""
    cluster = ChangingCluster(roles | {9: "gateway"}, later_nodes=(7, 8), settings=settings)
    cluster.require_put("before")
    time.sleep(3)
    cluster.stop_nodes(3)
    cluster.require_put("before")
    cluster.add_nodes(7, 8)
    time.sleep(5)
    for node in () if IS_CONTROL else (4, 5):
        if os.environ.get("KILL"):
            cluster.stop_nodes(node)
            time.sleep(16)  # Exceeds dead_node_timeout and the repair.
            continue
        cluster.require_command(f"node drain {node}")
        cluster.stop_nodes(node, signal_number=signal.SIGTERM)
        cluster.require_command(f"node remove {node}")
    cluster.require_put("replaced")
    cluster.stop_nodes(1)
    if os.environ.get("REBOOT"):
        cluster.clear_shared_memory(3)
    cluster.start_nodes(3)
    longest_stall = cluster.measure_longest_stall(20 if os.environ.get("REBOOT") else 80)
    cluster.print_warnings(3)
    if flags := cluster.find_in_log(3, "--accept-copied-disk=[0-9a-f]+"):
        cluster.stop_nodes(3, signal_number=signal.SIGTERM)
        cluster.start_nodes(3, flags=flags[-1])
        longest_stall = cluster.measure_longest_stall(25)
        cluster.print_warnings(3)
    return longest_stall < 15


run_scenario(check_availability)
