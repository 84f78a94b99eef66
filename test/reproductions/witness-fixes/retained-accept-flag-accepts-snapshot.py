#!/usr/bin/env python3
"""P1, DU4, DU6: a retained --accept-copied-disk flag accepts a snapshot that is restored later.

CONTROL=1 removes the flag before the snapshot is restored.
"""

import os
import signal

from witness_cluster import (
    ALL_ROLES,
    IS_CONTROL,
    Cluster,
    run_scenario,
    run_shell,
    wait_until,
)

FLAG_PATTERN = "--accept-copied-disk=[0-9a-f]+"


def check_durability() -> bool:
    cluster = Cluster(dict.fromkeys((1, 2, 3), ALL_ROLES))
    cluster.gateway = 2
    os.mkdir("data-2")
    run_shell("""truncate --size=8G volume.img
        mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 volume.img
        mount -o loop,noinit_itable volume.img data-2""")
    cluster.start_nodes(1, 2, 3)
    cluster.wait_until_safe()
    if not cluster.put_value("old"):
        raise RuntimeError("the put of 'old' failed")

    # Node 3 is down, and node 2 gets a new pod.
    cluster.stop_nodes(3, 2)
    cluster.clear_shared_memory(2)
    cluster.start_nodes(2)
    wait_until(lambda: cluster.find_in_log(2, FLAG_PATTERN), 30)
    flag = cluster.find_in_log(2, FLAG_PATTERN)[-1]
    cluster.stop_nodes(2, signal_number=signal.SIGTERM)
    run_shell("""fsfreeze --freeze data-2
        cp --sparse=always volume.img snapshot.img
        fsfreeze --unfreeze data-2""")
    cluster.start_nodes(2, flags=flag)
    if not wait_until(lambda: cluster.put_value("new"), 60):
        raise TimeoutError(f"no put succeeds with {flag}")

    cluster.stop_nodes(1, 2)
    cluster.clear_shared_memory(2)
    run_shell("umount data-2; mount -o loop,noinit_itable snapshot.img data-2")
    cluster.start_nodes(2, flags="" if IS_CONTROL else flag)
    cluster.gateway = 3
    values = []
    for node in 3, 1:
        cluster.start_nodes(node)
        wait_until(cluster.get_value if node == 3 else lambda: False, 20)
        values.append(cluster.get_value())
    print(f"reads without and with node 1: expected [None, 'new'], got {values}")
    return "old" not in values


run_scenario(check_durability)
