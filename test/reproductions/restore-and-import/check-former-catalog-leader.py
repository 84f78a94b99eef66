#!/usr/bin/env python3
"""LV1: the catalog's leader is replaced while it answers pings. No gateway's admin commands may stall for 10 s."""

import itertools
import sys
import threading
import time

from restore_steps import start_cluster
from routed_cluster import PROGRAM, get_host, run_shell

cluster = start_cluster("c,c,c,sg,sg,sg,g", "shards: 2")
success_times: dict[int, list[float]] = {node: [] for node in cluster.list_nodes("g")}


def run_commands(node: int) -> None:
    for minutes in itertools.cycle((31, 32)):
        run_shell(f"until {PROGRAM} settings --min-retention {minutes}m --endpoints {get_host(node)}:2379; do :; done")
        success_times[node].append(time.monotonic())
        time.sleep(0.3)


for gateway in success_times:
    threading.Thread(target=run_commands, args=(gateway,), daemon=True).start()
longest_stall = 0.0
for fault in ("stalled disk", "slow disk", "inbound cut", "outbound cut", "delay") * 2:
    cluster.wait_until_safe(30)
    leader, start_time = cluster.get_status()["catalog"]["leader"], time.monotonic()
    tracer = cluster.delay_syncs(leader, 1500 if fault == "slow disk" else 60000) if "disk" in fault else None
    for peer in {1, 2, 3} - {leader}:
        cluster.set_link(peer, leader, 900 * (fault == "delay"), 0, 100 * (fault == "inbound cut"))
        cluster.set_link(leader, peer, 0, 0, 100 * (fault == "outbound cut"))
    time.sleep(16)
    stalls = []
    for times in success_times.values():
        boundaries = [start_time, *(value for value in times if value > start_time), time.monotonic()]
        stalls.append(round(max(end - start for start, end in itertools.pairwise(boundaries)), 1))
    print(f"{fault}: leader {leader}, then {cluster.get_status()['catalog']['leader']}; longest stalls {stalls}")
    longest_stall = max(longest_stall, *stalls)
    if tracer:
        tracer.terminate()
    for source, target in itertools.permutations((1, 2, 3), 2):
        cluster.set_link(source, target)
    time.sleep(5)
sys.exit(longest_stall >= 10)
