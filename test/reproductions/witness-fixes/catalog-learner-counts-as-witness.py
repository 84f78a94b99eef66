#!/usr/bin/env python3
"""P8: one catalog voter and the successor of another fail, and the two healthy voters commit nothing.

COORDINATOR_COUNT=1 has one voter, and only its successor fails. CONTROL=1 omits the drain.
"""

import os
import signal

from witness_cluster import IS_CONTROL, Cluster, run_scenario, wait_until

SPARE_NODE = 4


def check_availability() -> bool:
    voters = list(range(1, 1 + int(os.environ.get("COORDINATOR_COUNT", "3"))))
    roles = dict.fromkeys(voters, "coordinator")
    roles |= dict.fromkeys((5, 6, 7), "storage, gateway")
    cluster = Cluster(roles)
    cluster.start_nodes(*roles)
    if not wait_until(lambda: cluster.put_value("first"), 60):
        raise TimeoutError("no put succeeds within 60 s of the start")
    with open("cluster.yaml", "a") as file:
        file.write(f'  - {{id: {SPARE_NODE}, roles: [coordinator], peer_address: "127.0.0.1:21004"}}\n')
    cluster.start_nodes(SPARE_NODE)
    cluster.measure_longest_stall(8)
    leader = cluster.get_status()["catalog"]["leader"]
    followers = [node for node in voters if node != leader]
    for node in [SPARE_NODE, *followers[1:]]:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.run_kshard(f"node drain {(followers or voters)[0]}", timeout=2)
    cluster.stop_nodes(SPARE_NODE, *followers[1:])
    cluster.measure_longest_stall(15)
    print("catalog commits:", cluster.run_kshard("shard add --no-wait") is not None)
    # A sequencer member starts only with a commit of the catalog.
    cluster.stop_nodes(leader)
    cluster.start_nodes(leader)
    longest_stall = cluster.measure_longest_stall(70)
    print(
        *cluster.find_in_log(leader, ".*(?:replacing a|wait for witnesses).*")[:3],
        sep="\n",
    )
    return longest_stall < 10


run_scenario(check_availability)
