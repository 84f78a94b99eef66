#!/usr/bin/env python3
"""Each fsync of the three nodes of shard 2 takes SYNC_MS. One of them leads shard 1, whose followers are healthy.

Measures the puts, range deletes, lists and watches of shard 1. With SYNC_MS=0, the disks stall instead.
The control affects only the leader of shard 1.
"""

import itertools
import os
import subprocess
import threading
import time

from key_load import get_leader, read_summary, start_load
from routed_cluster import IS_CONTROL, get_host, run_shell
from stalled_leader import STALL_LIMIT_SECONDS, start_disk_cluster

FAULT_SECONDS, SYNC_MS = 45, int(os.environ.get("SYNC_MS", "3000"))


def record_event_times(gateway: int) -> None:
    command = f"etcdctl --endpoints {get_host(gateway)}:2379 watch --prefix /registry/pods/a/ -w json"
    for _ in subprocess.Popen(command.split(), stdout=subprocess.PIPE).stdout or []:
        event_times[gateway].append(time.time())


cluster = start_disk_cluster("c,c,c,s,s,s,s,s,g,g,g", "shards: 1")
cluster.run_kshard("balancer off").check_returncode()  # It would move the leader before the fault.
spare_nodes = set(cluster.list_nodes("s")) - set(cluster.get_status()["shards"][0]["replicas"])
nodes, gateways = [get_leader(cluster, 1), *spare_nodes], cluster.list_nodes("g")
for arguments in f"shard add --nodes {','.join(map(str, nodes))}", "move events --to 2":
    cluster.run_kshard(arguments, 30).check_returncode()
event_times: dict[int, list[float]] = {gateway: [time.time()] for gateway in gateways}
for node in gateways:
    threading.Thread(target=record_event_times, args=(node,), daemon=True).start()
flags = f"-interval=100ms -duration={FAULT_SECONDS + 4}s"
start_load(gateways[0], f"-key=/registry/events/a/# -clients=8 {flags}")
load_flags = {
    "puts": "-key=/registry/pods/a/# -clients=8",
    "large puts": "-key=/registry/secrets/a/a -value-bytes=100000 -clients=2",
    "lists": "-key=/registry/pods/a/ -operation=list -clients=3",
    "range deletes": "-key=/registry/configmaps/a/# -operation=put-and-delete-range",
}
loads = {name: start_load(gateways[0], f"{own_flags} {flags}") for name, own_flags in load_flags.items()}
time.sleep(4)
stalled_nodes = nodes[:1] if IS_CONTROL else nodes
frozen_nodes = [] if SYNC_MS else stalled_nodes
for node in stalled_nodes if SYNC_MS else []:
    cluster.delay_syncs(node, SYNC_MS)
try:
    run_shell("; ".join(f"fsfreeze -f disk-{node}" for node in frozen_nodes))
    cluster.run_kshard("balancer on").check_returncode()
    time.sleep(FAULT_SECONDS)
    end_time = time.time()
    print(f"stalled nodes: {stalled_nodes}; leader of shard 1: {get_leader(cluster, 1)}")
finally:
    run_shell("; ".join(f"fsfreeze -u disk-{node}" for node in frozen_nodes))
delays = {name: read_summary(name, load)["max_gap"] for name, load in loads.items()}
delays["range deletes"] -= delays["puts"]  # A put precedes each range delete.
for node, times in event_times.items():
    delays[f"watch on {node}"] = max(second - first for first, second in itertools.pairwise([*times, end_time]))
run_shell("grep -hE 'transferring|speed' node-*.log | sort | uniq -f 1 | cut -c 17-220 | head -n 12 >&2")
print(f"expected delays of at most {STALL_LIMIT_SECONDS} s, got {delays}")
os._exit(int(max(delays.values()) > STALL_LIMIT_SECONDS))
