#!/usr/bin/env python3
"""A node of v0.1.0 misses a move, and applies its entries after the upgrade.

The replicas must agree. CONTROL=1 lets the node catch up before the upgrade.
"""

import time

from operator_harness import (
    IS_CONTROL,
    SAMPLE_ROLES,
    Cluster,
    report_result,
    run_command,
)


def stop_nodes(*nodes: int) -> None:
    for node in nodes:
        cluster.processes[node].terminate()
    for node in nodes:
        cluster.processes.pop(node).wait()


cluster = Cluster(SAMPLE_ROLES)
cluster.start_nodes(*SAMPLE_ROLES, program="kshard-v0.1.0")
cluster.wait_until_ready()
run_command(
    "kshard-bench",
    "load",
    "--objects=20000",
    "--value-size=300",
    f"--endpoints={cluster.endpoints}",
    is_quiet=True,
).check_returncode()
stop_nodes(6)
cluster.run_kshard("move", "pods", "--to=2").check_returncode()
if IS_CONTROL:
    cluster.start_nodes(6, program="kshard-v0.1.0")
    time.sleep(10)
stop_nodes(*cluster.processes)
cluster.start_all_nodes()
time.sleep(40)
problems = [problem["description"] for problem in cluster.get_status()["problems"]]
differences = [description for description in problems if "differs" in description]
report_result(not differences, "no replica differs", str(differences))
