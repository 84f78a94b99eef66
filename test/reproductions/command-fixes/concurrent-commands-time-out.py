#!/usr/bin/env python3
"""CLIENT_COUNT scripts each pin a prefix of their own and clear that rule, for 30 s.

Each command must succeed, and each `rule clear` must name its rule. SYNC_DELAY slows the coordinators' disks.
The control has one script.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, start_process
from private_state import isolate_state

CLIENT_COUNT = 1 if IS_CONTROL else int(os.environ.get("CLIENT_COUNT", "32"))

isolate_state()
cluster = Cluster(SAMPLE_ROLES, shard_count=1)
cluster.start_all_nodes()
cluster.run_kshard("status", "--wait-until-safe=60s", is_quiet=True).check_returncode()
if sync_delay := os.environ.get("SYNC_DELAY", "10ms"):
    for node in (1, 2, 3):
        command = ["strace", "--follow-forks", f"--attach={cluster.processes[node].pid}", "--trace=fdatasync,fsync"]
        start_process([*command, f"--inject=fdatasync,fsync:delay_enter={sync_delay}"], Path(os.devnull))
deadline = time.monotonic() + 30
durations: list[float] = []
failures: list[str] = []


def run_commands(index: int) -> None:
    prefix = f"/registry/secrets/tenant-{index}/"
    while time.monotonic() < deadline:
        for arguments in (["pin", prefix, "--shards=1", "--no-wait"], ["clear", prefix]):
            start_time = time.monotonic()
            result = cluster.run_kshard("rule", *arguments, is_quiet=True)
            durations.append(time.monotonic() - start_time)
            if result.returncode != 0 or (arguments[0] == "clear" and prefix not in result.stdout):
                failures.append(f"{arguments[0]}, exit {result.returncode}: {result.stdout}")
                break


with ThreadPoolExecutor(CLIENT_COUNT) as executor:
    list(executor.map(run_commands, range(CLIENT_COUNT)))
durations.sort()
print(f"{len(durations)} commands, median {durations[len(durations) // 2]:.2f} s, maximum {durations[-1]:.2f} s")
report_result(not failures, "no failure", str(Counter(failures).most_common(5)))
