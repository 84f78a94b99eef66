#!/usr/bin/env python3
"""A shard of 120 MiB is recovered. Two storage nodes have 110 MiB free, and two others have several GiB.

The keys must be served again. CONTROL=1 gives all nodes large disks. KSHARD selects another program.
"""

import os
import time

from operator_harness import IS_CONTROL, Cluster, find_confirmation, report_result, run_command
from private_state import isolate_state
from small_disks import get_free_mib, load_objects, mount_disks

PROGRAM = os.environ.get("KSHARD", "kshard")
ROLES = {**dict.fromkeys((1, 9, 10), "coordinator, gateway"), **dict.fromkeys((2, 3, 4), "storage")}
SMALL_NODES, LARGE_NODES = (5, 6), (7, 8)


def recover_shard(shard: int) -> int:
    """Returns the exit status, which is 124 after 30 s."""
    command = ["timeout", 30, PROGRAM, "recover", "shard", shard, "--endpoints", cluster.endpoints]
    confirmation = find_confirmation(run_command(*command))
    return run_command(*command, "--confirm", confirmation).returncode if confirmation else 1


isolate_state()
cluster = Cluster(ROLES, shard_count=1)
cluster.start_nodes(*ROLES, program=PROGRAM)
cluster.wait_until_ready()
cluster.run_kshard("balancer", "off").check_returncode()
load_objects(cluster, 20000)
cluster.write_cluster_file({**ROLES, **dict.fromkeys(SMALL_NODES + LARGE_NODES, "storage")})
if not IS_CONTROL:
    mount_disks(cluster, 125, *SMALL_NODES)
cluster.start_nodes(*SMALL_NODES, *LARGE_NODES, program=PROGRAM)
cluster.kill_nodes(2, 3)
time.sleep(8)
print(f"free MiB: { {node: get_free_mib(cluster, node) for node in SMALL_NODES + LARGE_NODES} }")
exit_statuses = [recover_shard(1)]
if exit_statuses != [0]:
    print(cluster.get_status()["problems"])
    exit_statuses.append(recover_shard(2))
is_writable = bool(cluster.run_etcdctl("put", "key", "value"))
status = cluster.get_status()
print([(shard["id"], shard["leader"], shard["replicas"]) for shard in status["shards"]], status["problems"])
report_result(is_writable, "a successful put", f"exit statuses {exit_statuses}, is_writable={is_writable}")
