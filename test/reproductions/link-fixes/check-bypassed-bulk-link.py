#!/usr/bin/env python3
"""A firewall drops new connections to the peer port of a gateway, which serves 60 listing clients and point requests.

DELAY_MS delays the packets between it and the storage nodes, and CUT=1 drops them. The control has no firewall.
"""

import os

from firewall import NEW_PEER_CONNECTIONS, add_input_rule
from gateway_stall import STALL_LIMIT_SECONDS
from key_load import read_summary, start_cluster, start_load
from routed_cluster import IS_CONTROL, get_host, run_shell

GATEWAY = 7
cluster = start_cluster("c,c,c,s,s,s,g", "shards: 1")
read_summary("pods", start_load(GATEWAY, "-key=/registry/pods/a/# -requests=500 -clients=20 -value-bytes=6000"))
read_summary("secret", start_load(GATEWAY, "-key=/registry/secrets/a/b -requests=1 -value-bytes=100000"))
if not IS_CONTROL:
    add_input_rule(cluster, GATEWAY, f"{NEW_PEER_CONNECTIONS} drop")
for node in cluster.list_nodes("s"):
    for source, target in (node, GATEWAY), (GATEWAY, node):
        cluster.set_link(source, target, int(os.environ.get("DELAY_MS", "0")), 0, 100 * int(os.environ.get("CUT", "0")))
    if rate := os.environ.get("RATE"):
        for command in (
            f"qdisc add dev tun{node} root handle 1: htb",
            f"class add dev tun{node} parent 1: classid 1:1 htb rate {rate} quantum 60000",
            f"filter add dev tun{node} parent 1: u32 match ip dst {get_host(GATEWAY)} flowid 1:1",
        ):
            run_shell(f"{cluster.prefixes[node]} tc {command}")
operations = {
    "lists": f"-operation=list -key=/registry/pods/ -clients={os.environ.get('CLIENTS', '60')}",
    "puts": "-key=/registry/leases/a/b",
    "large reads": "-operation=get -key=/registry/secrets/a/b",
}
loads = {name: start_load(GATEWAY, f"{flags} -duration=30s -interval=100ms") for name, flags in operations.items()}
stall_seconds = max(read_summary(name, load)["max_gap"] for name, load in loads.items())
print(f"expected a success of each kind every {STALL_LIMIT_SECONDS} s, waited {stall_seconds:.1f} s")
os._exit(int(stall_seconds > STALL_LIMIT_SECONDS))
