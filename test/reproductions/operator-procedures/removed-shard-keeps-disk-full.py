#!/usr/bin/env python3
"""A shard is removed to free the disk of a running node that has under 5% free. That node must get the space back.

CONTROL=1 leaves the node 10% free. KSHARD selects the nodes' program, such as kshard-v0.4.0.
"""

import os
import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, run_command
from private_state import isolate_state
from small_disks import get_free_mib, load_objects, mount_disks

PROGRAM = os.environ.get("KSHARD", "kshard")
FULL_NODE = 6

isolate_state()
cluster = Cluster(SAMPLE_ROLES, shard_count=1)
mount_disks(cluster, 700, FULL_NODE)
cluster.start_nodes(*SAMPLE_ROLES, program=PROGRAM)
cluster.wait_until_ready()
cluster.run_kshard("balancer", "off").check_returncode()
load_objects(cluster, 20000)
time.sleep(5)
directory = cluster.get_data_directory(FULL_NODE)
filler_mib = get_free_mib(cluster, FULL_NODE) - (70 if IS_CONTROL else 25)
run_command("fallocate", f"--length={filler_mib}M", directory / "other-data").check_returncode()
cluster.write_cluster_file({**SAMPLE_ROLES, **dict.fromkeys((7, 8, 9), "storage")})
cluster.start_nodes(7, 8, 9, program=PROGRAM)
time.sleep(6)
initial_mib = get_free_mib(cluster, FULL_NODE)
cluster.run_kshard("shard", "add", "--nodes=7,8,9").check_returncode()
cluster.run_kshard("shard", "remove", 1).check_returncode()
cluster.run_kshard("node", "drain", FULL_NODE).check_returncode()
time.sleep(20)
print([problem["description"] for problem in cluster.get_status()["problems"]])
freed_mib = get_free_mib(cluster, FULL_NODE) - initial_mib
report_result(freed_mib > 80, "over 80 MiB freed", f"{freed_mib} MiB, files {sorted(os.listdir(directory))}")
