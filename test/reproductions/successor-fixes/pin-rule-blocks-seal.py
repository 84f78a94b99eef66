#!/usr/bin/env python3
"""A shard with three pinned types is lost in format version 3. `recover shard --backup` must finish.

CONTROL=1 omits the moves.
"""

import time

from format_3_fill import COORDINATOR, GATEWAY, check_recovery, start_mixed_cluster
from operator_harness import IS_CONTROL

cluster = start_mixed_cluster(COORDINATOR, GATEWAY)
if not IS_CONTROL:
    for resource in ("nodes", "pods", "secrets"):
        cluster.run_kshard("move", resource, "--to=2").check_returncode()
cluster.kill_nodes(*cluster.list_replica_nodes(2))
time.sleep(8)
check_recovery(cluster)
