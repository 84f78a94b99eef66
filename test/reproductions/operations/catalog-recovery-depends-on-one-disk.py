#!/usr/bin/env python3
"""A node misses a move, the catalog is recovered, and one storage disk is lost before the start.

Two of three replicas are intact, and one of them has every write, so all keys must be served.
CONTROL=1 omits the move.
"""

import json
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result

EXPECTED_VALUES = {
    "/registry/pods/default/web": "pod",
    "/registry/secrets/default/token": "secret",
}

cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
for key, value in EXPECTED_VALUES.items():
    cluster.put_key(key, value)
time.sleep(1)
cluster.kill_nodes(6)
if not IS_CONTROL:
    cluster.run_kshard("move", "secrets", "--to=2").check_returncode()
cluster.kill_nodes(1, 2, 3, 4, 5)
cluster.erase_disks(2, 3)
cluster.recover_catalog()

plan = json.loads(next(Path().glob("plan-*/plan")).read_text())
recoveries = plan["state"].get("recoveries")
# The lower half of a replica ID is its node ID.
lost_node = recoveries[0].get("source", 4) % 2**32 if recoveries else 4
cluster.erase_disks(lost_node)
cluster.start_nodes(*SAMPLE_ROLES)
deadline = time.monotonic() + 45
while (values := cluster.read_values("/registry/")) is None and time.monotonic() < deadline:
    time.sleep(1)
for shard in cluster.get_status()["shards"]:
    if not shard["leader"]:
        cluster.run_kshard("recover", "shard", shard["id"])
report_result(values == EXPECTED_VALUES, str(EXPECTED_VALUES), str(values))
