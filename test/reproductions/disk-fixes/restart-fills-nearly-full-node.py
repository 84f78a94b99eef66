#!/usr/bin/env python3
"""Plain writes take the smallest disk to the point where its node receives no entries. The node is then restarted.

It must keep running. CONTROL=1 omits the restarts. DISK_MIB sets the size of that disk.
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
    for _ in range(6):
        harness.print_step(
            harness.get_free_mib()[6],
            "MiB free;",
            harness.run_command("du", "-sm", "6/store/wal", *Path("6").glob("ballast")).split(),
        )
        if not harness.IS_CONTROL:
            cluster.stop_node(6)
            cluster.start_nodes(6)
        time.sleep(6)
        if cluster.list_exited_nodes():
            exit_count += 1
            harness.print_step("node 6 exited:", Path("6.log").read_text().splitlines()[-1])
    harness.print_step(f"expected: no exit; got: {exit_count}")
    return exit_count == 0


harness.run_reproduction(check_behavior)
