#!/usr/bin/env python3
"""A firewall starts to drop all packets to the peer port of one of two gateways, which has served lists before.

The gateway's own connections work. The control omits the earlier lists, so that no bulk connection exists.
"""

import os

from firewall import add_input_rule
from gateway_stall import PREFIX, check_gateway_stall
from key_load import read_summary, start_cluster, start_load
from routed_cluster import IS_CONTROL


def inject_fault(gateway: int) -> None:
    if not IS_CONTROL:
        read_summary("earlier lists", start_load(gateway, f"-operation=list -key={PREFIX} -clients=8 -requests=200"))
    add_input_rule(cluster, gateway, "tcp dport 2380 drop")


cluster = start_cluster("c,c,c,s,s,s,s,s,g,g", f"shards: 1\nreplicas: {os.environ.get('REPLICAS', '3')}")
os._exit(check_gateway_stall(cluster, inject_fault))
