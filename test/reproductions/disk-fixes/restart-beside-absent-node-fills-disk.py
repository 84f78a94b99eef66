#!/usr/bin/env python3
"""N72: node 6 is so full that it receives no entries. All storage nodes restart, and node 5 starts last.

Node 6 must keep running. CONTROL=1 starts node 6 last. DISK_MIB sets the size of its disk.
"""

import os
import time
from pathlib import Path

import space_cluster as harness

DISK_MIB = int(os.environ.get("DISK_MIB", "500"))


def check_behavior() -> bool:
    cluster = harness.Cluster(shard_count=3)
    harness.mount_tmpfs(6, DISK_MIB)
    cluster.start_cluster()
    harness.run_command(harness.BINARY, "split", "pods", "--at", "i,r", harness.ENDPOINTS_FLAG)
    harness.write_data(DISK_MIB, 10)
    if cluster.list_exited_nodes():
        raise RuntimeError(f"nodes {cluster.list_exited_nodes()} exited before the first restart")
    exit_count = 0
    for _ in range(4):
        harness.print_step("free MiB", harness.get_free_mib())
        for node in harness.STORAGE_NODES:
            cluster.processes[node].kill()
            cluster.processes.pop(node).wait()
        cluster.start_nodes(4, 5 if harness.IS_CONTROL else 6)
        time.sleep(7)
        cluster.start_nodes(6 if harness.IS_CONTROL else 5)
        time.sleep(5)
        if cluster.list_exited_nodes():
            exit_count += 1
            harness.print_step("node 6 exited:", Path("6.log").read_text().splitlines()[-1])
    harness.print_step(f"expected: no exit; got: {exit_count}")
    return exit_count == 0


harness.run_reproduction(check_behavior)
