#!/usr/bin/env python3
"""A split into 300 parts succeeds and keeps all keys, also if each coordinator crashes once."""

import time

from operator_harness import SAMPLE_ROLES, Cluster, report_result, start_process

PART_COUNT = 300
cluster = Cluster(SAMPLE_ROLES, shard_count=8)
cluster.start_all_nodes()
expected = {f"/registry/secrets/team-{index:04}/key": "value" for index in range(0, PART_COUNT, 5)}
for key, value in expected.items():
    cluster.put_key(key, value)
namespaces = ",".join(f"team-{index:04}" for index in range(1, PART_COUNT))
log_path = cluster.directory / "split.log"
split = start_process(["kshard", "split", "secrets", "--at", namespaces, "--endpoints", cluster.endpoints], log_path)
for node in (1, 2, 3):
    time.sleep(4)
    cluster.kill_nodes(node)
    cluster.start_nodes(node)
exit_status = split.wait(170)
lines = [line for line in cluster.run_kshard("status", is_quiet=True).stdout.splitlines() if "secrets" in line]
print(*lines[:3], *lines[-3:], log_path.read_text()[-300:], sep="\n")
status = cluster.get_status()
print({name: value[:2] for name, value in status.items() if name.startswith("r") and isinstance(value, list)})
is_complete = cluster.read_values("/registry/secrets/") == expected
report_result(exit_status == 0 and is_complete, "a complete split", f"{exit_status=}, {is_complete=}")
