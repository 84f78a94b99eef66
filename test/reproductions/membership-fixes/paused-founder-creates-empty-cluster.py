#!/usr/bin/env python3
"""The coordinators have empty disks, and the storage nodes run with the data. No new cluster may be founded.

One configured gateway is silent, and the first coordinator is paused for 12 s. CONTROL=1 pauses it for 5 s.
"""

import signal
import time

from witness_cluster import ALL_ROLES, IS_CONTROL, Cluster, run_scenario, run_shell, wait_until

PAUSE_COUNT = 8


def check_founding() -> bool:
    roles = dict.fromkeys((1, 2, 3), ALL_ROLES) | dict.fromkeys((4, 5, 6), "storage") | {7: "gateway"}
    cluster = Cluster(roles, shard_count=2)
    cluster.start_nodes(*roles)
    cluster.wait_until_safe()
    cluster.gateway = 2
    if not wait_until(lambda: cluster.put_value("acknowledged"), 20):
        raise TimeoutError("no put succeeds")
    cluster.processes[7].send_signal(signal.SIGSTOP)
    cluster.stop_nodes(1, 2, 3)
    run_shell("rm -r data-1 data-2 data-3 node-1.log")
    cluster.clear_shared_memory(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    time.sleep(5)
    for pause_number in range(1, PAUSE_COUNT + 1):
        cluster.processes[1].send_signal(signal.SIGSTOP)
        time.sleep(5 if IS_CONTROL else 12)
        cluster.processes[1].send_signal(signal.SIGCONT)
        time.sleep(3)
        if lines := cluster.find_in_log(1, ".*INFO.*founding a cluster.*"):
            print(f"after pause {pause_number}:", *lines, cluster.run_kshard("status"), sep="\n")
            return False
    print(*cluster.find_in_log(1, ".*WARN.*")[-2:], sep="\n")
    return True


run_scenario(check_founding)
