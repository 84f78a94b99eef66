#!/usr/bin/env python3
"""Runs one cluster through the releases in the arguments, such as kshard-v0.1.0 kshard-v0.2.0, and then this one.

Each release runs moves and restarts, and history-audit runs throughout.
"""

import random
import sys
import time

from operator_harness import SAMPLE_ROLES, report_result, run_command, start_process, wait_until
from upgrade_cluster import UpgradeCluster

cluster = UpgradeCluster(SAMPLE_ROLES, shard_count=3, settings="min_retention: 30s")


def run_admin(program: str, *arguments: object) -> bool:
    result = run_command("timeout", 60, program, *arguments, "--endpoints", cluster.endpoints, is_quiet=True)
    print(program, arguments, result.returncode)
    return result.returncode == 0


def run_operations(program: str, duration: float) -> None:
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        prefix = random.choice(["pods", "events", "secrets", "/outside/", "/registry/pods/a/", "/registry/"])
        run_admin(program, "move", prefix, "--to", random.randint(1, 3))
        cluster.kill_nodes(node := random.randint(1, 6))
        if program == "kshard" and random.random() < 0.3:
            cluster.erase_disks(node)
        time.sleep(2)
        cluster.start_program(program, node)
        time.sleep(5)
        if program == "kshard":
            cluster.wait_until_safe().check_returncode()


cluster.start_program(sys.argv[1], *cluster.roles)
wait_until(lambda: cluster.run_etcdctl("get", "/", "--prefix"), "a list")
audit = start_process(["history-audit", cluster.endpoints], cluster.directory / "audit.log")
for previous, following in zip(sys.argv[1:], [*sys.argv[2:], "kshard"], strict=True):
    run_operations(previous, 90 / len(sys.argv[1:]))
    for stopped_node in reversed(cluster.roles):
        cluster.stop_node(stopped_node)
    cluster.start_program(following, *cluster.roles)
    wait_until(lambda: cluster.run_etcdctl("get", "/", "--prefix"), "a list")
    time.sleep(6)
    run_admin(following, "finish-upgrade")  # v0.2.0 has no such command.
run_operations("kshard", 60)
status = cluster.get_status()
alarms = [entry["alarms"] for entry in status["nodes"] if entry.get("alarms")]
audit.terminate()
audit.wait(100)
print((cluster.directory / "audit.log").read_text().splitlines()[-1], f"in format version {status['format_version']}")
report_result(audit.returncode == 0 and not alarms, "no violation and no alarm", f"{audit.returncode}, {alarms}")
