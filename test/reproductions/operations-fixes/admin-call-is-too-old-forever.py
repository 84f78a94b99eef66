#!/usr/bin/env python3
"""A script repeats an admin command that changes nothing, in a healthy cluster.

Every run must succeed. CONTROL=1 alternates the setting, so each command changes the catalog.
"""

from operator_harness import IS_CONTROL, Cluster, report_result, run_command

COMMAND_COUNT = 2200

cluster = Cluster(dict.fromkeys((1, 2, 3), "coordinator, storage, gateway"))
cluster.start_nodes(*cluster.roles)
cluster.wait_until_ready()
for index in range(COMMAND_COUNT):
    result = run_command(
        "kshard",
        "balancer",
        "off" if IS_CONTROL and index % 2 else "on",
        "--command-timeout=30s",
        f"--endpoints={cluster.endpoints}",
        is_quiet=True,
    )
    if result.returncode != 0:
        print("problems:", cluster.get_status().get("problems"))
        report_result(False, "exit status 0", f"command {index}: {result.stdout}")
report_result(True, "exit status 0", f"{COMMAND_COUNT} successes")
