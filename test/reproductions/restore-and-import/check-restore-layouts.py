#!/usr/bin/env python3
"""BK7 and BK11: restores 60,000 objects into clusters of several layouts and rules, each from the backup of the previous one."""

import shutil
import time
from typing import Any

from operator_harness import SAMPLE_ROLES, report_result, run_command
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

ALL_ROLES = "coordinator, storage, gateway"
# Each has roles, the numbers of shards and replicas, a program, commands, and the nodes that are down.
LAYOUTS: list[tuple[dict[int, str], int, int, str, list[str], list[int]]] = [
    (SAMPLE_ROLES, 2, 3, OLD_PROGRAM, [], []),
    (SAMPLE_ROLES, 4, 3, "kshard", [f"split {name} --parts 676" for name in ("pods", "secrets")], [1, 4]),
    ({1: ALL_ROLES}, 32, 1, "kshard", ["rule spread pods --over 8"], []),
    (dict.fromkeys(range(1, 6), ALL_ROLES), 8, 5, "kshard", ["rule reserve events --shards 1,4"], [1, 2]),
    (SAMPLE_ROLES, 6, 3, OLD_PROGRAM, ["shard remove 1 --no-wait", "shard remove 4 --no-wait"], []),
    (SAMPLE_ROLES | {7: "storage"}, 8, 3, "kshard", ["node drain 4 --no-wait", "shard add"], [3]),
    (SAMPLE_ROLES, 6, 3, "kshard", ["shard remove 1 --no-wait", "shard remove 4 --no-wait"], [5]),
]


def read_digest(cluster: UpgradeCluster) -> int:
    """Covers the keys without a lease."""
    response: Any = cluster.run_etcdctl("get", "/", "--prefix", "--command-timeout=10s")
    return hash(str([pair for pair in response["kvs"] if "lease" not in pair]))


digests = []
for index, (roles, shard_count, replica_count, program, commands, absent_nodes) in enumerate(LAYOUTS):
    target = UpgradeCluster(roles, shard_count, replica_count)
    target.start_program(program, *roles)
    target.wait_until_ready()
    time.sleep(3)
    for command in commands:
        result = target.run_kshard(*command.split(), is_quiet=True)
        print(command, result.returncode, result.stdout[-150:])
    target.kill_nodes(*absent_nodes)
    if index == 0:
        run_command("kshard-bench", "load", "--objects=60000", "--value-size=400", f"--endpoints={target.endpoints}")
    elif target.run_kshard("restore", f"{index - 1}.backup").returncode:
        report_result(False, f"a restore into layout {index}", "a failure")
    digests.append(read_digest(target))
    target.run_kshard("backup", f"{index}.backup").check_returncode()
    target.kill_nodes(*target.processes)
    shutil.rmtree(target.directory)
report_result(len(set(digests)) == 1, "equal digests", str(digests))
