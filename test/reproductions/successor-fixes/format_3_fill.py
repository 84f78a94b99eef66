"""Runs `recover shard --backup` in a cluster that has not finished its upgrade from v0.3.0."""

import time
from typing import NoReturn

from operator_harness import DISJOINT_ROLES, Cluster, find_confirmation, report_result, run_command, wait_until

OBJECTS = {f"/registry/{kind}/default/a": kind for kind in ("events", "leases", "pods")}
COORDINATOR, GATEWAY = 1, 8


def start_mixed_cluster(*upgraded_nodes: int) -> Cluster:
    """Also writes OBJECTS, and saves them in kshard.backup."""
    cluster = Cluster(DISJOINT_ROLES)
    cluster.start_nodes(*cluster.roles, program="kshard-v0.3.0")
    cluster.wait_until_ready()
    cluster.kill_nodes(*upgraded_nodes)
    cluster.start_nodes(*upgraded_nodes)
    for key, value in OBJECTS.items():
        cluster.put_key(key, value)
    cluster.run_kshard("backup", "kshard.backup").check_returncode()
    return cluster


def start_lost_nodes(cluster: Cluster) -> None:
    lost_nodes = [node for node in cluster.roles if node not in cluster.processes]
    cluster.erase_disks(*lost_nodes)
    cluster.start_nodes(*lost_nodes)
    time.sleep(5)


def run_recovery(cluster: Cluster, flag: str) -> int:
    """Returns the exit status of the recovery of shard 2, which is 124 after 30 s."""
    command = ["timeout", 30, "kshard", "recover", "shard", 2, flag, "--endpoints", cluster.endpoints]
    if "run this release on all coordinators" in run_command(*command).stdout:
        start_lost_nodes(cluster)
        cluster.kill_nodes(COORDINATOR)
        cluster.start_nodes(COORDINATOR)
        time.sleep(8)
    confirmation = wait_until(lambda: find_confirmation(run_command(*command, is_quiet=True)), "a plan")
    return run_command(*command, "--confirm", confirmation).returncode


def check_recovery(cluster: Cluster) -> NoReturn:
    """Follows docs/recovery.md: the command is refused, and succeeds after `kshard finish-upgrade`."""
    exit_statuses = [run_recovery(cluster, "--backup=kshard.backup")]
    time.sleep(10)
    start_lost_nodes(cluster)
    cluster.kill_nodes(*cluster.processes)
    cluster.start_all_nodes()
    wait_until(lambda: cluster.run_kshard("finish-upgrade").returncode == 0, "the activation")
    exit_statuses.append(run_recovery(cluster, "--backup=kshard.backup"))
    if exit_statuses[-1] != 0:
        exit_statuses.append(run_recovery(cluster, "--empty"))
    values = cluster.read_values("/registry/")
    is_correct = exit_statuses == [1, 0] and values == OBJECTS
    report_result(is_correct, f"exit statuses [1, 0] and {OBJECTS}", f"{exit_statuses} and {values}")
