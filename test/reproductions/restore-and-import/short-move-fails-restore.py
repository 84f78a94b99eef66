#!/usr/bin/env python3
"""N534: a restore starts beside short moves, through a gateway that is farther from the catalog's leader than from a follower.

The optional argument is the one-way delay of that link in ms. CONTROL=1 omits the delay.
"""

import itertools
import sys
import threading
import time

from restore_steps import delete_all_keys, put_value, start_cluster
from routed_cluster import IS_CONTROL, get_host

DELAY_MS, GATEWAY, ROUND_COUNT = int(sys.argv[1]) if len(sys.argv) > 1 else 40, 7, 60

cluster = start_cluster("c,c,c,s,s,s,g,g", "shards: 2")


def run_moves() -> None:
    for shard in itertools.cycle((2, 1)):
        cluster.run_kshard(f"move secrets --to {shard} --no-wait --endpoints {get_host(GATEWAY + 1)}:2379")
        time.sleep(0.04)


put_value(cluster, "/registry/pods/default/object", "value")
cluster.run_kshard("backup initial.backup").check_returncode()
if not IS_CONTROL:
    leader = cluster.get_status()["catalog"]["leader"]
    cluster.set_link(leader, GATEWAY, DELAY_MS)
    cluster.set_link(GATEWAY, leader, DELAY_MS)
threading.Thread(target=run_moves, daemon=True).start()
failure_count = 0
for _ in range(ROUND_COUNT):
    delete_all_keys(cluster)
    if (result := cluster.run_kshard("restore initial.backup", 150)).returncode:
        print(result.stderr.splitlines()[-1])
        failure_count += 1
print(f"{failure_count} of {ROUND_COUNT} restores have failed")
sys.exit(failure_count > 0)
