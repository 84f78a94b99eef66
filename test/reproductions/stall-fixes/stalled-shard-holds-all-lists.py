#!/usr/bin/env python3
"""Both followers of shard 2 fail. One gateway writes there; another only lists there, and writes to shard 1.

FAULT is freeze, kill, pause or isolate. In the control, the listing gateway also sends the writes of shard 2.
"""

import os
import signal
import time

from key_load import get_leader, read_summary, start_load
from routed_cluster import IS_CONTROL, run_shell
from stalled_leader import start_disk_cluster

FAULT, LIST_COUNT, MAX_WAITING_COUNT = os.environ.get("FAULT", "freeze"), 100, 8
cluster = start_disk_cluster("c,c,c,s,s,s,s,s,s,g,g", "shards: 1")
cluster.run_kshard("balancer off").check_returncode()
nodes = set(cluster.list_nodes("s")) - set(cluster.get_status()["shards"][0]["replicas"])
for command in f"shard add --nodes {','.join(map(str, nodes))}", "move events --to 2":
    cluster.run_kshard(command, 30).check_returncode()
listing_gateway, other_gateway = cluster.list_nodes("g")
flags = "-interval=100ms -duration=36s"
healthy_puts = start_load(listing_gateway, f"-key=/registry/pods/a/# {flags}")
start_load(listing_gateway if IS_CONTROL else other_gateway, f"-key=/registry/events/a/# -clients=20 {flags}")
start_load(listing_gateway, f"-operation=list -key=/registry/events/ -clients=4 {flags}")
time.sleep(3)
followers = nodes - {get_leader(cluster, 2)}
try:
    for node in followers:
        if FAULT == "freeze":
            run_shell(f"fsfreeze -f disk-{node}")
        elif FAULT == "isolate":
            for peer in cluster.roles:
                cluster.set_link(node, peer, loss_percent=100)
        else:
            cluster.signal_nodes(signal.SIGKILL if FAULT == "kill" else signal.SIGSTOP, node)
    time.sleep(12)
    flags = f"-operation=list -key=/registry/events/ -clients={LIST_COUNT} -requests={LIST_COUNT} -timeout=10s"
    summaries = [read_summary("lists", start_load(listing_gateway, flags)) for _ in range(2)]
finally:
    for node in followers if FAULT == "freeze" else []:
        run_shell(f"fsfreeze -u disk-{node}")
read_summary("puts of shard 1", healthy_puts)
waiting_counts = [summary["codes"].get("DeadlineExceeded", 0) for summary in summaries]
print(f"expected at most {MAX_WAITING_COUNT} lists that wait 10 s, got {waiting_counts}")
os._exit(int(max(waiting_counts) > MAX_WAITING_COUNT))
