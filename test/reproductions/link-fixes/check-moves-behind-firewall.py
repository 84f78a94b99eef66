#!/usr/bin/env python3
"""A firewall drops all packets to the peer port of one shard's leader. 40 MB then move to that shard and back."""

import os

from firewall import add_input_rule
from gateway_stall import STALL_LIMIT_SECONDS
from key_load import get_leader, read_summary, start_cluster, start_load

GATEWAY = 10
cluster = start_cluster("c,c,c,s,s,s,s,s,s,g", "shards: 2")
cluster.run_kshard("balancer off").check_returncode()
read_summary("pods", start_load(GATEWAY, "-key=/registry/pods/a/# -requests=2000 -clients=8 -value-bytes=20000"))
list_command = "etcdctl get --prefix /registry/pods/a/ --hex"
expected_output = cluster.run_client(list_command, 30).stdout
add_input_rule(cluster, get_leader(cluster, 2), "tcp dport 2380 drop")
puts = start_load(GATEWAY, "-key=/registry/pods/b/# -duration=50s -interval=50ms")
statuses = [cluster.run_kshard(f"move pods --to {shard}", 60).returncode for shard in (2, 1)]
stall_seconds = read_summary("puts", puts)["max_gap"]
is_equal = bool(expected_output) and cluster.run_client(list_command, 30).stdout == expected_output
print(f"expected statuses [0, 0] and equal lists, got {statuses} and is_equal={is_equal}")
os._exit(int(any(statuses) or not is_equal or stall_seconds > STALL_LIMIT_SECONDS))
