#!/usr/bin/env python3
"""N532: storage node 6 of zone c is dead for 70 s. Coordinators 1 and 2 then lose their disks, and the catalog is recovered.

Zones a and b start. After 75 s zone b fails, and coordinator 3 of zone c starts. Zones a and c must serve.
SECOND_NODE=1 gives zone c the storage node 9 too, and restarts all machines before the recovery.
CONTROL=1 runs coordinator 3 during those 75 s, so that the others know its list.
"""

import os
import re
import subprocess
import time

from private_state import isolate_state
from recovery_steps import erase_disks
from witness_cluster import IS_CONTROL, PROGRAM, run_scenario, run_shell
from zone_steps import check_zone_b_failure, start_cluster

RETURNING_NODES = (3, 9) if os.environ.get("SECOND_NODE") else (3,)
STORAGE_NODES = (4, 5, 6, 7, *RETURNING_NODES[1:])


def run_recovery_step(node: int, arguments: str, output_path: str) -> None:
    """Runs a step of `kshard recover catalog` with the node's /dev/shm."""
    os.makedirs(f"shm/{node}", exist_ok=True)
    command = f"{PROGRAM} recover catalog {arguments} --cluster-file cluster.yaml --id {node} --data-dir data-{node}"
    run_shell(f"unshare --mount sh -ec 'mount --bind shm/{node} /dev/shm; {command}' >{output_path} 2>>recovery.log")


def recover_catalog(nodes: tuple[int, ...]) -> None:
    for node in nodes:
        run_recovery_step(node, "inspect", f"{node}.report")
    command = f"{PROGRAM} recover catalog plan --cluster-file cluster.yaml --output recovery.plan ./*.report"
    run_shell(f"{command} {re.findall('--confirm [0-9a-f]+', subprocess.getoutput(command))[0]}")
    for node in nodes:
        run_recovery_step(node, "apply recovery.plan", "/dev/null")


def check_availability() -> bool:
    isolate_state()
    cluster = start_cluster(STORAGE_NODES)
    cluster.stop_nodes(6)
    time.sleep(70)
    cluster.stop_nodes(*cluster.processes)
    erase_disks(1, 2)
    cluster.clear_shared_memory(1, 2, *((3, *STORAGE_NODES) if len(RETURNING_NODES) > 1 else ()))
    recover_catalog((1, 2, 3, *STORAGE_NODES))
    cluster.start_nodes(1, 2, 4, 5, 7, cluster.gateway)
    if IS_CONTROL:
        cluster.start_nodes(3)
    time.sleep(75)
    if IS_CONTROL:
        cluster.stop_nodes(3)
    return check_zone_b_failure(cluster, *RETURNING_NODES)


run_scenario(check_availability)
