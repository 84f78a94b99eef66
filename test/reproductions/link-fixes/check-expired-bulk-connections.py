#!/usr/bin/env python3
"""A stateful firewall loses the state of a gateway's idle bulk connections, and drops their packets.

All other connections work, and so do new ones. The control answers those packets with a reset.
"""

import os
import subprocess
import time

from firewall import add_input_rule
from gateway_stall import PREFIX, check_gateway_stall
from key_load import read_summary, start_cluster, start_load
from routed_cluster import IS_CONTROL


def inject_fault(gateway: int) -> None:
    read_summary("earlier lists", start_load(gateway, f"-operation=list -key={PREFIX} -clients=8 -requests=200"))
    time.sleep(3)
    command = f"{cluster.prefixes[gateway]} ss -Htn state established sport = :2380"
    addresses = [line.split()[3] for line in subprocess.check_output(command.split(), text=True).splitlines()]
    print("inbound connections:", addresses)
    for host, port in (address.split(":") for address in addresses):
        action = "reject with tcp reset" if IS_CONTROL else "drop"
        add_input_rule(cluster, gateway, f"ip saddr {host} tcp sport {port} {action}")


cluster = start_cluster("c,c,c,s,s,s,s,s,g,g", f"shards: 1\nreplicas: {os.environ.get('REPLICAS', '3')}")
os._exit(check_gateway_stall(cluster, inject_fault))
