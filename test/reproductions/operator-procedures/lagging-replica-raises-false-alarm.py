#!/usr/bin/env python3
"""A shard's leader is killed under load, and misses a move. A catalog recovery then keeps all writes.

No alarm may report lost writes. CONTROL=1 keeps the leader running.
"""

import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, run_command, start_process
from private_state import isolate_state

isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
flags = [f"--endpoints={cluster.endpoints}", "--objects=2000", "--value-size=300"]
run_command("kshard-bench", "load", *flags).check_returncode()
leader = cluster.get_status()["shards"][0]["leader"]
load = start_process(["kshard-bench", "run", *flags, "--write-rate=1000", "--read-rate=10"], Path("load.log"))
time.sleep(5)
if not IS_CONTROL:
    cluster.kill_nodes(leader)
load.kill()
cluster.run_kshard("move", "secrets", "--to=2").check_returncode()
time.sleep(2)
cluster.kill_nodes(*cluster.processes)
cluster.erase_disks(2, 3)
if "MAY BE LOST" in cluster.recover_catalog().stdout:
    raise RuntimeError("the plan may lose keys")
cluster.start_all_nodes()
time.sleep(6)
result = cluster.run_kshard("status", "--wait-until-safe=10s", is_quiet=True)
report_result(result.returncode == 0, "a safe cluster", result.stdout.splitlines()[-1])
