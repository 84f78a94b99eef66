#!/usr/bin/env python3
"""Restores all disks from copies while the gateway is paused. It must serve the restored catalog, after an exit if necessary.

CONTROL=1 restarts the other nodes on their current disks.
"""

import signal
import time

from changing_cluster import ChangingCluster
from witness_cluster import IS_CONTROL, run_scenario, run_shell, wait_until


def check_gateway() -> bool:
    cluster = ChangingCluster(dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"})
    cluster.require_put("before")
    cluster.stop_nodes(1, 2, 3, signal_number=signal.SIGTERM)
    run_shell("mkdir copies; cp -a data-1 data-2 data-3 copies")
    cluster.start_nodes(1, 2, 3)
    cluster.require_command("shard add")
    gateway = cluster.processes[4]
    gateway.send_signal(signal.SIGSTOP)
    cluster.stop_nodes(1, 2, 3)
    if not IS_CONTROL:
        run_shell("rm -r data-1 data-2 data-3; mv copies/* .")
        cluster.clear_shared_memory(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    time.sleep(5)
    gateway.send_signal(signal.SIGCONT)
    if has_exited := wait_until(lambda: gateway.poll() is not None, 10):
        print(*cluster.find_in_log(4, ".*coordinators have lost.*"), sep="\n")
        cluster.start_nodes(4)
    return has_exited != IS_CONTROL and wait_until(lambda: cluster.put_value("after"), 20)


run_scenario(check_gateway)
