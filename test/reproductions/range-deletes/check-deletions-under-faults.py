#!/usr/bin/env python3
"""Checks counts, lists, point reads and lease IDs during range deletes, with kills, pauses and moves.

CONTROL=1 omits the faults. DURATION is in seconds.
"""

import os
import random
import signal
import time
from pathlib import Path

from deletion_cluster import DeletionCluster
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, start_process

DURATION = int(os.environ.get("DURATION", "120"))
cluster = DeletionCluster(SAMPLE_ROLES, shard_count=3)
cluster.start_all_nodes()


def move_namespace(type_index: int, namespace_index: int, shard: int, *flags: str) -> None:
    prefix = f"/registry/type{type_index}/ns{namespace_index}/"
    cluster.run_kshard("move", prefix, f"--to={shard}", *flags, is_quiet=True)


for index in range(9):
    move_namespace(index // 3, index % 3, index % 3 + 1)
command = ["deletion-client", f"--endpoints={cluster.endpoints}", f"--duration={DURATION}s", "check"]
checker, deadline = start_process(command, Path("checker.log")), time.monotonic() + DURATION
while time.monotonic() < deadline and not IS_CONTROL:
    node = random.choice(list(SAMPLE_ROLES))
    move_namespace(random.randrange(3), random.randrange(8), random.randint(1, 3), "--no-wait")
    time.sleep(random.uniform(0, 2))
    if random.random() < 0.5:
        cluster.kill_nodes(node)
        time.sleep(random.uniform(0, 2))
        cluster.start_nodes(node)
    else:
        cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(random.choice([0.3, 1, 2, 6]))
        cluster.processes[node].send_signal(signal.SIGCONT)
    time.sleep(0.5)
exit_status = checker.wait(DURATION + 60)
print(Path("checker.log").read_text())
cluster.run_kshard("status")
report_result(exit_status == 0, "no violation", f"exit status {exit_status}")
