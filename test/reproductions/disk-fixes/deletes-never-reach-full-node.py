#!/usr/bin/env python3
"""A node with 13 replicas has 3.5% of its disk free. Half of all keys are deleted and compacted.

That would free a quarter of its disk, but it receives neither the deletes nor a snapshot.
CONTROL=1 leaves 7% free, which is above the threshold at which leaders withhold entries.
"""

import time

import space_cluster as harness


def check_behavior() -> bool:
    cluster = harness.Cluster(shard_count=13)
    for node in harness.STORAGE_NODES:
        harness.mount_tmpfs(node, 1000 if node == 6 else 2000)
    cluster.start_cluster()
    harness.run_command(
        harness.BINARY,
        "split",
        "pods",
        "--at",
        ",".join("cegikmoqsuwy"),
        harness.ENDPOINTS_FLAG,
    )
    harness.write_data(520)
    time.sleep(10)
    harness.set_free_space(6, 70 if harness.IS_CONTROL else 35)
    time.sleep(3)
    harness.print_step("free MiB before the deletes", harness.get_free_mib())
    harness.compact_history(harness.delete_namespaces("acegikmoqsuwy"))
    has_space = harness.poll_until(lambda: harness.get_free_mib()[6] > 200, 120)
    harness.print_step("problems", harness.list_problems(), "exited nodes", cluster.list_exited_nodes())
    harness.print_step(f"expected: over 200 MiB free on node 6 within 120 s; got: {harness.get_free_mib()}")
    return has_space


harness.run_reproduction(check_behavior)
