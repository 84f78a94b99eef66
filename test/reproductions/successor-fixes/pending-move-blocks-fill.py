#!/usr/bin/env python3
"""A move from a lost shard is pending under a controller of v0.3.0. `recover shard --backup` must finish.

CONTROL=1 omits the move.
"""

import time

from format_3_fill import GATEWAY, check_recovery, start_mixed_cluster
from operator_harness import IS_CONTROL

cluster = start_mixed_cluster(GATEWAY)
cluster.kill_nodes(*cluster.list_replica_nodes(2))
if not IS_CONTROL:
    cluster.run_kshard("move", "events", "--to=1", "--no-wait").check_returncode()
time.sleep(8)
check_recovery(cluster)
