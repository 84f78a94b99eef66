#!/usr/bin/env python3
"""N411: the first start of this release counts as a restart of the machine, so a healthy majority serves nothing.

Three nodes have all roles. Node 3 dies while node 1 is stopped for its upgrade. No machine restarts.
CONTROL=1: node 1 had already been upgraded, so this is its second start. CONTROL=old: it starts v0.4.0 again.
"""

import os
import time

from operator_harness import report_result
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

control = os.environ.get("CONTROL")
cluster = UpgradeCluster(dict.fromkeys((1, 2, 3), "coordinator, storage, gateway"))
cluster.start_program(OLD_PROGRAM, 1, 2, 3)
cluster.wait_until_ready()
cluster.put_key("/registry/pods/a/before", "value")
cluster.wait_until_safe().check_returncode()
if control == "1":
    cluster.upgrade_nodes(1)
cluster.stop_node(1)
cluster.kill_nodes(3)
cluster.start_program(OLD_PROGRAM if control == "old" else "kshard", 1)
start_time, response = time.monotonic(), None
while response is None and time.monotonic() - start_time < 90:
    response = cluster.run_etcdctl("put", "/registry/pods/a/after", "value")
print(*[line for line in cluster.read_log(1).splitlines() if "WARN" in line][-2:], sep="\n")
outcome = "a write" if response else "no write"
report_result(response is not None, "a write", f"{outcome} after {time.monotonic() - start_time:.0f} s")
