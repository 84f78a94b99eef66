#!/usr/bin/env python3
"""With an MTU of 9001, the links between one of two gateways and all other nodes drop packets above 8500 bytes.

The control drops more: all packets above 1500 bytes.
"""

import os

from gateway_stall import check_gateway_stall
from jumbo_cluster import drop_large_packets, start_jumbo_cluster
from routed_cluster import IS_CONTROL


def inject_fault(gateway: int) -> None:
    drop_large_packets(cluster, gateway, list(cluster.roles), 1500 if IS_CONTROL else 8500)


cluster = start_jumbo_cluster("c,c,c,s,s,s,g,g", "shards: 1")
os._exit(check_gateway_stall(cluster, inject_fault))
