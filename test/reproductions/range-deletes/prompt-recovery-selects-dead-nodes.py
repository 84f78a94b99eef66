#!/usr/bin/env python3
"""`recover shard`, as soon as it offers a plan after the loss of nodes, must place the successor on running nodes.

CONTROL=1 waits 10 s before the command. PROGRAM=kshard-v0.4.0 selects that release.
"""

import os
import time

from operator_harness import (
    DISJOINT_ROLES,
    IS_CONTROL,
    Cluster,
    find_confirmation,
    report_result,
    run_command,
    wait_until,
)

PROGRAM = os.environ.get("PROGRAM", "kshard")
cluster = Cluster(DISJOINT_ROLES)
cluster.start_nodes(*cluster.roles, program=PROGRAM)
cluster.put_key("/registry/events/default/event", "event")
time.sleep(8)
lost_nodes = cluster.list_replica_nodes(2)
cluster.kill_nodes(*lost_nodes)
kill_time = time.monotonic()
time.sleep(10 if IS_CONTROL else 0)
command = ["timeout", "25", PROGRAM, "recover", "shard", "2", "--empty", "--endpoints", cluster.endpoints]
confirmation = wait_until(lambda: find_confirmation(run_command(*command)), "a plan")
print(f"got a plan {time.monotonic() - kill_time:.1f} s after the loss of nodes {lost_nodes}")
recovery = run_command(*command, "--confirm", confirmation)
cluster.run_kshard("status")
report_result(recovery.returncode == 0, "exit status 0", f"exit status {recovery.returncode}")
