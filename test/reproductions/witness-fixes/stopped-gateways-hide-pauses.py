#!/usr/bin/env python3
"""MV11: after a scale-down of the gateways, the pauses of a storage node are not counted.

CONTROL=1 keeps the gateways running.
"""

import signal
import time

from witness_cluster import ALL_ROLES, IS_CONTROL, Cluster, run_scenario


def check_penalty() -> bool:
    roles = dict.fromkeys((1, 2, 3), ALL_ROLES) | {4: "storage"} | dict.fromkeys((5, 6, 7), "gateway")
    cluster = Cluster(roles, shard_count=4)
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    if not IS_CONTROL:
        cluster.stop_nodes(5, 6, signal_number=signal.SIGTERM)
    for _ in range(3):
        cluster.processes[4].send_signal(signal.SIGSTOP)
        time.sleep(8)
        cluster.processes[4].send_signal(signal.SIGCONT)
        time.sleep(6)
    node = next(entry for entry in cluster.get_status()["nodes"] if entry["id"] == 4)
    print(f"expected: a failure_count of node 4; got: {node}")
    return bool(node.get("failure_count"))


run_scenario(check_penalty)
