#!/usr/bin/env python3
"""N434: splits into 8,192 parts, and the status afterwards, must cause no election of the catalog.

The control splits into 128 parts.
"""

import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, run_command

cluster = Cluster(SAMPLE_ROLES, shard_count=8)
cluster.start_all_nodes()


def count_elections() -> int:
    return sum((cluster.directory / f"{node}.log").read_text().count("shard=0 is_leader=true") for node in (1, 2, 3))


time.sleep(3)
initial_count = count_elections()
namespaces = ",".join(f"team-{index:04}" for index in range(1, 16 if IS_CONTROL else 1024))
commands = [["split", f"type{index}s.example.com", "--no-wait", "--at", namespaces] for index in range(8)]
commands += [["status"], ["rule", "list"]]
failure_count = sum(cluster.run_kshard(*command, is_quiet=True).returncode != 0 for command in commands)
# This command polls the progress of its parts.
run_command("timeout", 5, "kshard", "split", "secrets", "--at", namespaces, "--endpoints", cluster.endpoints)
election_count = count_elections() - initial_count
report_result(
    election_count == failure_count == 0,
    "no election and no failed command",
    f"{election_count} elections and {failure_count} failed commands",
)
