#!/usr/bin/env python3
"""Two nodes of a shard fall silent. A script retries `node remove` every 2 s, which is refused each time.

Meanwhile the operator runs `recover shard`. In the control, the script runs `status` instead.
"""

import signal
import threading
import time

from operator_harness import DISJOINT_ROLES, IS_CONTROL, Cluster, find_confirmation, report_result
from private_state import isolate_state

isolate_state()
cluster = Cluster(DISJOINT_ROLES)
cluster.start_all_nodes()
time.sleep(3)
cluster.put_key("/registry/secrets/shop/password", "value")
lost_nodes = cluster.list_replica_nodes(1)[:2]
for node in lost_nodes:
    cluster.processes[node].send_signal(signal.SIGSTOP)
time.sleep(10)


def repeat_command() -> None:
    arguments = ["status"] if IS_CONTROL else ["node", "remove", str(lost_nodes[0])]
    cluster.run_kshard(*arguments, is_quiet=IS_CONTROL)
    while True:
        time.sleep(2)
        cluster.run_kshard(*arguments, is_quiet=True)


threading.Thread(target=repeat_command, daemon=True).start()
start_time = time.monotonic()
result = cluster.run_kshard("recover", "shard", 1)
if confirmation := find_confirmation(result):
    result = cluster.run_kshard("recover", "shard", 1, "--confirm", confirmation)
duration = time.monotonic() - start_time
report_result(result.returncode == 0, "exit 0", f"exit {result.returncode} after {duration:.0f} s")
