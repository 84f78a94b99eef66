#!/usr/bin/env python3
"""Usage: check-deletions-across-recoveries.py SEED. Repeats range deletes, crashes and catalog recoveries.

The cluster must serve after each. If the plan loses no key, the deletion must be atomic, and later writes must remain.
"""

import random
import re
import sys
import time
from pathlib import Path

from deletion_client import build_deletion_client
from deletion_cluster import DeletionCluster
from operator_harness import report_result, start_process
from private_state import delete_boot_records, isolate_state

TYPES, KEY_COUNT = ("events", "pods", "secrets"), 1500
COORDINATORS, STORAGE_NODES = [1, 2, 3], [4, 5, 6, 7, 8]
generator = random.Random(int(sys.argv[1]))

build_deletion_client()
isolate_state()
roles = {**dict.fromkeys(COORDINATORS, "coordinator"), **dict.fromkeys(STORAGE_NODES, "storage"), 9: "gateway"}
cluster = DeletionCluster(roles, shard_count=3)
cluster.start_all_nodes()
cluster.run_kshard("move", "pods", "--to=3").check_returncode()
for round_index in range(10):
    for resource in TYPES:
        cluster.load_keys(f"/registry/{resource}/old/", KEY_COUNT)
    stale_nodes = [generator.choice(COORDINATORS), generator.choice(STORAGE_NODES)]
    generator.shuffle(stale_nodes)
    if generator.random() < 0.4:
        cluster.kill_nodes(stale_nodes.pop())
    command = ["etcdctl", "--endpoints", cluster.endpoints, "del", "--prefix", "/registry/", "--command-timeout=1m"]
    deletion = start_process(command, Path("deletion.log"))
    for node in stale_nodes:
        time.sleep(generator.uniform(0.01, 0.25))
        cluster.kill_nodes(node)
    is_acknowledged = generator.random() < 0.5 and deletion.wait() == 0
    later_keys = [f"/registry/{resource}/new/{round_index}" for resource in TYPES if is_acknowledged]
    for key in later_keys:
        cluster.put_key(key, "value")
    deletion.kill()
    stale_nodes = [node for node in roles if node not in cluster.processes]
    cluster.kill_nodes(*cluster.processes)
    if generator.random() < 0.5:
        delete_boot_records()
    erased = [node for node in COORDINATORS if node not in stale_nodes or generator.random() < 0.3]
    erased += generator.sample([node for node in STORAGE_NODES if node not in stale_nodes], generator.randint(0, 2))
    cluster.erase_disks(*erased)
    plan = cluster.recover_catalog().stdout
    cluster.start_all_nodes()
    key_counts = [cluster.count_keys(f"/registry/{resource}/old/") for resource in TYPES]
    later_count = sum(cluster.count_keys(key) for key in later_keys)
    is_lossless = not re.search("MAY BE LOST: (changes|the last|keys)|LOST: all keys", plan)
    print(f"round {round_index}: {stale_nodes=} {erased=} {is_acknowledged=} {is_lossless=} {key_counts} {later_count}")
    allowed_counts = [[0] * len(TYPES)] + ([] if is_acknowledged else [[KEY_COUNT] * len(TYPES)])
    if is_lossless and (key_counts not in allowed_counts or later_count != len(later_keys)):
        report_result(False, f"{allowed_counts} and {len(later_keys)} later keys", f"{key_counts} and {later_count}")
    cluster.run_kshard("status", "--wait-until-safe=10s", is_quiet=True)
report_result(True, "no violation", "none")
