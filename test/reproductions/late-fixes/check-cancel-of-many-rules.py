#!/usr/bin/env python3
"""The operator cancels TYPES splits into PARTS parts each, with one command. It must succeed.

The control removes the same rules with `rule clear`.
"""

import os
import threading
import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result

TYPE_COUNT, PART_COUNT = int(os.environ.get("TYPES", "6")), int(os.environ.get("PARTS", "1024"))
cluster = Cluster(SAMPLE_ROLES, shard_count=8)
cluster.start_all_nodes()
put_durations: list[float] = []


def measure_puts() -> None:
    while True:
        put_time = time.monotonic()
        cluster.put_key("/registry/leases/default/probe", "value")
        put_durations.append(time.monotonic() - put_time)
        time.sleep(0.2)


def count_elections() -> int:
    return sum((cluster.directory / f"{node}.log").read_text().count("shard=0 is_leader=true") for node in (1, 2, 3))


threading.Thread(target=measure_puts, daemon=True).start()
namespaces = ",".join(f"team-{index:04}" for index in range(1, PART_COUNT))
for index in range(TYPE_COUNT):
    split = cluster.run_kshard("split", f"type{index}s.example.com", "--no-wait", "--at", namespaces, is_quiet=True)
    if split.returncode != 0:
        raise RuntimeError(f"split {index} failed after {count_elections()} elections: {split.stdout}")
time.sleep(3)
print(f"before the command: {count_elections()} elections; the slowest put took {max(put_durations):.2f} s")
start_time = time.monotonic()
command = ["rule", "clear"] if IS_CONTROL else ["cancel"]
result = cluster.run_kshard(*command, "/registry/example.com", is_quiet=True)
duration = time.monotonic() - start_time
time.sleep(3)
print(f"{len(result.stdout.splitlines())} lines: {result.stdout[-120:]}")
print(f"after the command: {count_elections()} elections; the slowest put took {max(put_durations):.2f} s")
report_result(result.returncode == 0, "exit 0", f"exit {result.returncode} after {duration:.1f} s")
