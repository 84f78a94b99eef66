#!/usr/bin/env python3
"""After a catalog recovery, the keys of a lost shard are refused. `backup --skip-unreachable` must save the others.

CONTROL=1 passes only one endpoint. GATEWAY_COUNT is 4 by default. PROGRAM=kshard-v0.4.0 selects that release's command.
"""

import os
import time

from operator_harness import DISJOINT_ROLES, IS_CONTROL, Cluster, report_result, run_command

PROGRAM = os.environ.get("PROGRAM", "kshard")
GATEWAYS = range(8, 8 + int(os.environ.get("GATEWAY_COUNT", "4")))

cluster = Cluster({**DISJOINT_ROLES, **dict.fromkeys(GATEWAYS, "gateway")})
cluster.start_all_nodes()
cluster.put_key("/registry/events/default/event", "event")
cluster.put_key("/registry/secrets/default/secret", "secret")
lost_nodes = [1, *cluster.list_replica_nodes(2)]
cluster.kill_nodes(*cluster.roles)
cluster.erase_disks(*lost_nodes)
cluster.recover_catalog()
cluster.start_all_nodes()
cluster.put_key("/registry/secrets/default/later", "secret")

start_time, endpoints = time.monotonic(), cluster.get_endpoint(8) if IS_CONTROL else cluster.endpoints
backup = run_command(PROGRAM, "backup", "partial.backup", "--skip-unreachable", "--endpoints", endpoints)
report_result(
    backup.returncode == 0,
    "exit status 0 after about 10 s",
    f"exit status {backup.returncode} after {time.monotonic() - start_time:.0f} s",
)
