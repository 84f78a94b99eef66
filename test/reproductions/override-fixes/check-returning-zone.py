#!/usr/bin/env python3
"""P8: zone c loses power 5 s after a procedure. After 80 s zone b fails, and zone c returns.

The argument is upgrade, upgrade-without-zone (zone c fails before finish-upgrade), recover, wipe or replace.
"""

import signal
import sys
import time

from private_state import isolate_state
from recovery_steps import erase_disks, recover_catalog
from witness_cluster import Cluster, run_scenario
from zone_steps import check_zone_b_failure, create_cluster, start_cluster

STORAGE_NODES = (4, 5, 6)


def upgrade_cluster(omits_zone_c: bool) -> Cluster:
    cluster = start_cluster(STORAGE_NODES, "kshard-v0.4.0")
    for node in (3, 6, 1, 4, 2, 5, cluster.gateway):
        cluster.stop_nodes(node, signal_number=signal.SIGTERM)
        cluster.start_nodes(node)
        time.sleep(4)
    if omits_zone_c:
        cluster.stop_nodes(3, 6)
    print("finish-upgrade:", cluster.run_kshard("finish-upgrade"))
    return cluster


def recover_cluster() -> Cluster:
    cluster = start_cluster(STORAGE_NODES)
    nodes = list(cluster.processes)
    cluster.stop_nodes(*nodes)
    erase_disks(1, 2)
    cluster.clear_shared_memory(*nodes)
    recover_catalog(range(1, 7))
    cluster.start_nodes(*nodes)
    return cluster


def wipe_coordinators() -> Cluster:
    cluster = start_cluster(STORAGE_NODES)
    for node in (3, 1, 2):
        cluster.stop_nodes(node)
        erase_disks(node)
        cluster.start_nodes(node)
        time.sleep(5)
        cluster.wait_until_safe()
    return cluster


def replace_coordinators() -> Cluster:
    cluster = create_cluster(STORAGE_NODES, (1, 2, 3, 10, 11))
    cluster.start_nodes(*range(1, 7), 10, 11, cluster.gateway)
    cluster.wait_until_safe()
    time.sleep(12)
    for node in (1, 2):
        if cluster.run_kshard(f"node drain {node}", 40) is None:
            raise RuntimeError(f"node drain {node} has failed")
        cluster.stop_nodes(node)
    return cluster


def check_availability() -> bool:
    procedure = sys.argv[1]
    isolate_state()
    if procedure.startswith("upgrade"):
        cluster = upgrade_cluster(procedure.endswith("without-zone"))
    else:
        cluster = {"recover": recover_cluster, "wipe": wipe_coordinators, "replace": replace_coordinators}[procedure]()
    if 3 in cluster.processes:
        time.sleep(5)
        cluster.stop_nodes(3, 6)
    cluster.clear_shared_memory(3, 6)
    time.sleep(80)
    return check_zone_b_failure(cluster, 3, 6)


run_scenario(check_availability)
