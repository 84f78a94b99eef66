#!/usr/bin/env python3
"""A stateful firewall drops new connections to the peer port of one of two gateways. Its own connections work.

The control drops more: all packets from the other nodes.
"""

import os

from gateway_stall import check_gateway_stall
from key_load import start_cluster
from routed_cluster import IS_CONTROL, get_host, run_shell

MATCH = f"ip saddr != {get_host(0)}" if IS_CONTROL else "tcp dport 2380 tcp flags & (syn | ack) == syn"


def inject_fault(gateway: int) -> None:
    run_shell(
        f"{cluster.prefixes[gateway]} nft 'add table ip fault;"
        f" add chain ip fault input {{ type filter hook input priority 0; }}; add rule ip fault input {MATCH} drop'"
    )


cluster = start_cluster("c,c,c,s,s,s,g,g", "shards: 1")
os._exit(check_gateway_stall(cluster, inject_fault))
