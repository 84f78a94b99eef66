#!/usr/bin/env python3
"""Returns random nodes to v0.4.0 during `finish-upgrade` and a move, beside history-audit. Argument: SEED."""

import random
import signal
import sys
import time

from operator_harness import SAMPLE_ROLES, report_result, start_process, wait_until
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

generator = random.Random(int(sys.argv[1]))


def run_round() -> bool:
    cluster = UpgradeCluster({**SAMPLE_ROLES, 7: "gateway"}, settings="min_retention: 10s")
    cluster.start_program(OLD_PROGRAM, *cluster.roles)
    cluster.wait_until_ready()
    audit = start_process(["history-audit", cluster.endpoints], cluster.directory / "audit.log")
    time.sleep(2)
    cluster.kill_nodes(*cluster.roles)
    cluster.start_program("kshard", *cluster.roles)
    cluster.wait_until_safe().check_returncode()
    returning_nodes = generator.sample(range(1, 7), generator.randint(1, 6))
    cluster.run_kshard("move", "pods", "--to=2", "--no-wait", is_quiet=True)
    # The activation waits for the reply of node 7, after all other nodes have accepted it.
    cluster.processes[7].send_signal(signal.SIGSTOP)
    start_process(["kshard", "finish-upgrade", "--endpoints", cluster.get_endpoint(4)], cluster.directory / "admin.log")
    time.sleep(0.2)
    cluster.processes[7].send_signal(signal.SIGCONT)
    time.sleep(generator.random() ** 2 * 0.015)
    cluster.kill_nodes(*returning_nodes)
    cluster.start_program(OLD_PROGRAM, *returning_nodes)
    time.sleep(6)
    exited_nodes = [node for node, process in cluster.processes.items() if process.poll() is not None]
    print(f"returned {returning_nodes}, exited {exited_nodes}, version {cluster.get_status().get('format_version')}")
    cluster.kill_nodes(*returning_nodes)
    cluster.start_program("kshard", *returning_nodes)
    wait_until(lambda: cluster.run_kshard("finish-upgrade", is_quiet=True).returncode == 0, "the activation")
    time.sleep(5)
    status = cluster.wait_until_safe()
    alarms = [entry["alarms"] for entry in cluster.get_status()["nodes"] if entry.get("alarms")]
    audit.terminate()
    print(f"status {status.returncode}, audit {audit.wait(100)}, alarms {alarms}")
    cluster.kill_nodes(*cluster.roles)
    return status.returncode == 0 and audit.returncode == 0 and not alarms


deadline, is_correct = time.monotonic() + 200, True
while is_correct and time.monotonic() < deadline:
    is_correct = run_round()
report_result(is_correct, "no failure", "none" if is_correct else "a failure")
