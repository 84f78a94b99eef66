#!/usr/bin/env python3
"""DU15: nodes 1-5 go back to volume snapshots and remove shard 1. Node 6 returns with the only copy of later writes.

It must keep its replica. CONTROL=1 does not remove the shard.
"""

import time
from pathlib import Path

from changing_cluster import ChangingCluster
from witness_cluster import IS_CONTROL, run_scenario, run_shell

ALL_NODES = range(1, 8)
MOUNT_COMMAND = "mount -o loop,noinit_itable"


def check_preservation() -> bool:
    run_shell(f"""truncate --size=8G volume.img; mkdir -m 700 volume
        mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 volume.img; {MOUNT_COMMAND} volume.img volume
        for node in 1 2 3 4 5; do mkdir -m 700 volume/$node; ln -s volume/$node data-$node; done""")
    roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys((4, 5, 6), "storage") | {7: "gateway"}
    cluster = ChangingCluster(roles, settings="balancer: false")
    cluster.require_put("before")
    (replica,) = Path("data-6/store").glob("replica-*")
    replica_id = replica.name.split("-")[1]
    cluster.require_command("shard add")
    cluster.wait_until_safe()
    cluster.stop_nodes(*ALL_NODES)
    run_shell(f"umount volume; cp --sparse=always volume.img snapshot.img; {MOUNT_COMMAND} volume.img volume")
    cluster.start_nodes(*ALL_NODES)
    cluster.wait_until_safe()
    for index in range(5):
        cluster.require_put(f"first-history-{index}")
    time.sleep(1)
    cluster.stop_nodes(*ALL_NODES)
    run_shell(f"umount volume; {MOUNT_COMMAND} snapshot.img volume")
    cluster.clear_shared_memory(*ALL_NODES)
    cluster.start_nodes(1, 2, 3, 4, 5, 7)
    for index in range(20):
        cluster.require_put(f"second-history-{index}")
    if not IS_CONTROL:
        cluster.require_command("shard remove 1")
    time.sleep(3)
    cluster.start_nodes(6)
    time.sleep(10)
    print(*cluster.find_in_log(6, ".*(?:WARN|ERROR|delet).*")[-4:], sep="\n")
    kept = [str(path) for pattern in (f"**/*{replica_id}*", "fork-*") for path in Path("data-6").glob(pattern)]
    print(f"expected: a directory of replica {replica_id} on node 6; got: {kept}")
    return bool(kept)


run_scenario(check_preservation)
