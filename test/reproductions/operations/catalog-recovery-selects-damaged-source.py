#!/usr/bin/env python3
"""Node 6 has missed a move, node 4 has one flipped bit, and the catalog is recovered.

Node 5 has every write intact, so all keys must be served. CONTROL=1 omits the move.
"""

import os
import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result

expected_values = {f"/registry/pods/default/{index}": os.urandom(20_000).hex() for index in range(40)}
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
for key, value in expected_values.items():
    cluster.put_key(key, value)
time.sleep(1)
cluster.kill_nodes(6)
if not IS_CONTROL:
    cluster.run_kshard("move", "secrets", "--to=2").check_returncode()
# SIGTERM flushes the databases. Among equal logs, the plan selects that of node 4.
for node in (5, 4):
    cluster.processes[node].terminate()
    cluster.processes[node].wait()
cluster.kill_nodes(1, 2, 3)
cluster.erase_disks(2, 3)
blob_path = max(cluster.get_data_directory(4).rglob("*.blob"), key=lambda path: path.stat().st_size)
content = bytearray(blob_path.read_bytes())
content[len(content) // 3] ^= 1
blob_path.write_bytes(content)

cluster.recover_catalog()
cluster.start_nodes(*SAMPLE_ROLES)
deadline = time.monotonic() + 45
while (values := cluster.read_values("/registry/")) is None and time.monotonic() < deadline:
    time.sleep(1)
for shard in cluster.get_status()["shards"]:
    if not shard["leader"]:
        cluster.run_kshard("recover", "shard", shard["id"])
report_result(
    values == expected_values,
    f"{len(expected_values)} keys",
    f"{len(values or {})} keys",
)
