#!/usr/bin/env python3
"""A shard is lost while the gateway runs v0.3.0. After the refused `recover shard --backup`, --empty must succeed.

CONTROL=1 upgrades the gateway.
"""

import time

from format_3_fill import COORDINATOR, GATEWAY, run_recovery, start_mixed_cluster
from operator_harness import IS_CONTROL, report_result

cluster = start_mixed_cluster(COORDINATOR, *([GATEWAY] if IS_CONTROL else []))
cluster.kill_nodes(*cluster.list_replica_nodes(2))
time.sleep(8)
if "run this release on all gateways" not in cluster.run_kshard("recover", "shard", 2, "--backup=kshard.backup").stdout:
    run_recovery(cluster, "--backup=kshard.backup")
exit_status = run_recovery(cluster, "--empty")
report_result(exit_status == 0, "exit status 0", str(exit_status))
