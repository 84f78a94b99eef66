#!/usr/bin/env python3
"""P1, DU4: kshard-v0.4.0 does not update the boot record, which then vouches for an old snapshot.

CONTROL=1 omits the downgrade.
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

FLAGS = "--max-format-version 4"


def check_durability() -> bool:
    cluster = Cluster(dict.fromkeys((1, 2, 3), ALL_ROLES))
    cluster.gateway = 2
    os.mkdir("data-2")
    run_shell("""truncate --size=8G volume.img
        mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 volume.img
        mount -o loop,noinit_itable volume.img data-2""")
    cluster.start_nodes(1, 2, 3, flags=FLAGS)
    cluster.wait_until_safe()
    if not cluster.put_value("old"):
        raise RuntimeError("the put of 'old' failed")

    cluster.stop_nodes(2, signal_number=signal.SIGTERM)
    run_shell("""fsfreeze --freeze data-2
        cp --sparse=always volume.img snapshot.img
        fsfreeze --unfreeze data-2""")
    cluster.stop_nodes(3)
    cluster.start_nodes(2, flags=FLAGS, program="kshard" if IS_CONTROL else "kshard-v0.4.0")
    if not wait_until(lambda: cluster.put_value("new"), 60):
        raise TimeoutError("no put succeeds with nodes 1 and 2")

    cluster.stop_nodes(1, 2)
    run_shell("umount data-2; mount -o loop,noinit_itable snapshot.img data-2")
    cluster.start_nodes(2, 3, flags=FLAGS)
    wait_until(cluster.get_value, 20)
    value = cluster.get_value()
    print(f"read without node 1: expected None, got {value!r}")
    return value != "old"


run_scenario(check_durability)
