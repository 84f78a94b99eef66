#!/usr/bin/env python3
"""Stalls the disk of a shard's leader under puts. The arguments name further conditions; see CONDITIONS."""

import os
import signal
import sys
import threading
import time

from key_load import get_leader, read_summary, start_load
from routed_cluster import run_shell
from stalled_leader import STALL_LIMIT_SECONDS, start_disk_cluster

CONDITIONS = {
    "drain": "both followers are draining, and no spare node runs",
    "distant": "the links of both followers have a round trip of 60 ms",
    "brief-stalls": "the disk of one follower stalls for 1.3 s of every 4 s",
    "slow-follower": "each fsync of one follower takes FOLLOWER_SYNC_MS",
    "slow-leader": "each fsync of the leader takes SYNC_MS, instead of the stall",
    "cut-coordinators": "one follower has no link to the coordinators",
    "cut-followers": "the followers have no link to each other",
    "cut-leader": "one follower has no link to the leader",
    "catalog": "the disk of the catalog's leader stalls too",
    "reboot": "one follower loses power and restarts 3 s into the stall",
    "five": "the shard has five replicas",
    "old-followers": "the followers run v0.4.0; needs PROGRAM=kshard-v0.4.0",
    "hang": "one follower is paused from 4.3 s to 5.5 s of the stall",
}
FAULT_SECONDS = int(os.environ.get("FAULT_SECONDS", "30"))
conditions = {name: CONDITIONS[name] for name in sys.argv[1:]}
layout = "c,c,c,s,s,s,g" + ",s,s" * bool({"drain", "five"} & conditions.keys())
cluster = start_disk_cluster(layout, f"shards: 1\nreplicas: {5 if 'five' in conditions else 3}")
if "old-followers" in conditions:
    upgraded_node = restarted_node = get_leader(cluster, 1)
    cluster.programs[upgraded_node] = "kshard"
    while True:
        cluster.stop_nodes(restarted_node)
        time.sleep(1)
        cluster.start_nodes(restarted_node)
        cluster.wait_until_safe(30)
        if (restarted_node := get_leader(cluster, 1)) == upgraded_node:
            break
leader = get_leader(cluster, 1)
followers = [node for node in cluster.get_status()["shards"][0]["replicas"] if node != leader]


def set_links(node: int, peers: list[int], delay_ms: int = 0, loss_percent: int = 0) -> None:
    for peer in peers:
        cluster.set_link(node, peer, delay_ms, 0, loss_percent)
        cluster.set_link(peer, node, delay_ms, 0, loss_percent)


def repeat_brief_stalls(node: int) -> None:
    while not stop_event.wait(2.7):
        run_shell(f"fsfreeze -f disk-{node}; sleep 1.3; fsfreeze -u disk-{node}")


if "drain" in conditions:
    cluster.stop_nodes(*set(cluster.list_nodes("s")) - {leader, *followers})
    for node in followers:
        cluster.run_kshard(f"node drain {node} --no-wait").check_returncode()
for node in followers if "distant" in conditions else []:
    set_links(node, list(cluster.roles), delay_ms=30)
for name, peers in {"coordinators": cluster.list_nodes("c"), "followers": followers[1:], "leader": [leader]}.items():
    if f"cut-{name}" in conditions:
        set_links(followers[0], peers, loss_percent=100)
stop_event, stall_thread = threading.Event(), threading.Thread(target=repeat_brief_stalls, args=(followers[0],))
flags = f"-key=/registry/pods/a/# -clients=8 -interval=100ms -duration={FAULT_SECONDS + 12}s"
load = start_load(cluster.list_nodes("g")[0], flags)
time.sleep(10)
status = cluster.get_status()
if status["shards"][0]["leader"] != leader:
    raise RuntimeError(f"node {leader} has lost the leadership before the fault")
print(f"{time.strftime('%T')}: leader {leader}, followers {followers}")
stalled_nodes = [leader] * ("slow-leader" not in conditions) + [status["catalog"]["leader"]] * ("catalog" in conditions)
if "slow-leader" in conditions:
    cluster.delay_syncs(leader, int(os.environ.get("SYNC_MS", "4200")))
if "slow-follower" in conditions:
    cluster.delay_syncs(followers[0], int(os.environ.get("FOLLOWER_SYNC_MS", "1200")))
try:
    if "brief-stalls" in conditions:
        stall_thread.start()
    run_shell("; ".join(f"fsfreeze -f disk-{node}" for node in stalled_nodes))
    if "reboot" in conditions:
        time.sleep(3)
        cluster.cut_power(followers[0])
        cluster.start_nodes(followers[0])
    for delay, signal_number in [(4.3, signal.SIGSTOP), (1.2, signal.SIGCONT)] * ("hang" in conditions):
        time.sleep(delay)
        cluster.signal_nodes(signal_number, followers[0])
    time.sleep(FAULT_SECONDS)
    status = cluster.get_status()
finally:
    stop_event.set()
    run_shell("; ".join(f"fsfreeze -u disk-{node}" for node in stalled_nodes))
    if stall_thread.is_alive():
        stall_thread.join()
print(f"leaders: {[shard['leader'] for shard in status.get('shards', [])]}")
max_gap = read_summary("puts", load)["max_gap"]
run_shell("grep -hE 'transferring|speed' node-*.log | sort | uniq -f 1 | cut -c 17-220 >&2")
print(f"expected at most {STALL_LIMIT_SECONDS} s between successful puts, got {max_gap:.1f} s")
os._exit(int(max_gap > STALL_LIMIT_SECONDS))
