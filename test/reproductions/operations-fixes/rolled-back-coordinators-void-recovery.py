#!/usr/bin/env python3
"""All coordinators are restored from snapshots, and the catalog is recovered on those disks.

The recovered cluster must serve. CONTROL=1 gives the coordinators empty disks instead.
"""

import os
import shutil
import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result

KEY = "/registry/pods/default/a"
COORDINATORS = (1, 2, 3)

cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.kill_nodes(*COORDINATORS)
for node in COORDINATORS:
    shutil.copytree(cluster.get_data_directory(node), cluster.directory / f"snapshot-{node}")
cluster.start_nodes(*COORDINATORS)
cluster.put_key(KEY, "value")
time.sleep(3)
cluster.kill_nodes(*SAMPLE_ROLES)
cluster.erase_disks(*COORDINATORS)
if not IS_CONTROL:
    cluster.attach_disks("snapshot", *COORDINATORS)
cluster.recover_catalog()
cluster.start_nodes(*SAMPLE_ROLES)
deadline = time.monotonic() + 30
while (values := cluster.read_values(KEY)) is None and time.monotonic() < deadline:
    time.sleep(1)
print("node 1:", sorted(os.listdir(cluster.get_data_directory(1))))
report_result(values == {KEY: "value"}, f"a list with {KEY}", str(values))
