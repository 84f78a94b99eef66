#!/usr/bin/env python3
"""A node is down during `shard remove`, and until a catalog recovery whose plan loses no key.

No alarm may report lost writes. CONTROL=1 keeps the node running.
"""

import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result
from private_state import isolate_state

KEY = "/registry/events/default/a"

isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.put_key(KEY, "value")
time.sleep(1)
if not IS_CONTROL:
    cluster.kill_nodes(6)
cluster.run_kshard("shard", "remove", 2).check_returncode()
time.sleep(3)
cluster.kill_nodes(*cluster.processes)
cluster.erase_disks(2, 3)
if "MAY BE LOST" in cluster.recover_catalog().stdout:
    raise RuntimeError("the plan may lose keys")
cluster.start_all_nodes()
time.sleep(6)
result = cluster.run_kshard("status", "--wait-until-safe=15s", is_quiet=True)
report_result(
    result.returncode == 0 and cluster.read_values(KEY) == {KEY: "value"},
    "a safe cluster with its key",
    f"{result.stdout.splitlines()[-1]}; keys {cluster.read_values(KEY)}",
)
