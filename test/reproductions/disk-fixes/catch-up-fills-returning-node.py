#!/usr/bin/env python3
"""A node whose disk is 69% full is stopped during 400 MiB of writes, and then catches up from the leaders' logs.

It must lag instead of filling its disk. CONTROL=1 keeps it running during the writes.
"""

import time
from pathlib import Path

import space_cluster as harness


def check_behavior() -> bool:
    cluster = harness.Cluster(shard_count=3)
    for node in harness.STORAGE_NODES:
        harness.mount_tmpfs(node, 1000 if node == 6 else 8000)
    cluster.start_cluster()
    harness.run_command(harness.BINARY, "split", "pods", "--at", "i,r", harness.ENDPOINTS_FLAG)
    harness.set_free_space(6, 310)
    if not harness.IS_CONTROL:
        cluster.stop_node(6)
    harness.write_data(400, 20)
    if not harness.IS_CONTROL:
        cluster.start_nodes(6)
    exit_count = 0
    for _ in range(10):
        time.sleep(2)
        if 6 in cluster.list_exited_nodes():
            exit_count += 1
            harness.print_step("node 6 exited:", Path("6.log").read_text().splitlines()[-1])
            cluster.start_nodes(6)
    harness.print_step(f"expected: no exit; got: {exit_count}, with {harness.get_free_mib()[6]} MiB free")
    return exit_count == 0


harness.run_reproduction(check_behavior)
