#!/usr/bin/env python3
"""MV10, MV11, OP3: a pause of the coordinators counts as a failure of every node."""

import signal
import time

from two_site_cluster import IS_CONTROL, Cluster, run_scenario

COORDINATORS = (1, 2, 3)
OUTAGE_SECONDS = 7


def check_penalties() -> bool:
    roles = dict.fromkeys(COORDINATORS, "coordinator") | {10: "gateway"}
    roles |= dict.fromkeys((4, 5, 6), "storage")
    cluster = Cluster(roles, set())
    cluster.start_nodes(*roles)
    cluster.wait_until_ready()
    for _ in range(3):
        for node in COORDINATORS:
            cluster.processes[node].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        if IS_CONTROL:
            cluster.start_nodes(*COORDINATORS)
        for node in COORDINATORS:
            cluster.processes[node].send_signal(signal.SIGCONT)
        cluster.wait_until_ready()
        time.sleep(3)
    failures = {
        node["id"]: (node["failure_count"], node.get("is_penalized", False))
        for node in cluster.get_status()["nodes"]
        if node.get("failure_count") and node["id"] not in COORDINATORS
    }
    print(f"(failure_count, is_penalized) of nodes that never stopped: {failures}")
    print(cluster.run_kshard("status").partition("PROBLEMS")[2])
    return not failures


run_scenario(check_penalties)
