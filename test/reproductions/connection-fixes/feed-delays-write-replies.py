#!/usr/bin/env python3
"""Puts must end within 10 s while their events exceed the link from the leader to the gateway. The control has no watch."""

import json
import subprocess
import time

from link_cluster import IS_CONTROL, PROGRAM, Cluster, get_parameter, run_scenario, run_shell


def check_puts() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, {node: node + 1 for node in (1, 2, 3)})
    cluster.start_remaining_nodes()
    endpoint_flag = f"--endpoints={cluster.endpoint}"
    if not IS_CONTROL:
        command = ["etcdctl", endpoint_flag, "watch", "--prefix", "/registry/secrets/"]
        subprocess.Popen(command, stdout=subprocess.DEVNULL)
    time.sleep(3)
    command = [PROGRAM, "status", endpoint_flag, "--output=json"]
    status = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    leader = status["shards"][-1]["leader"]
    tc, device = f"{cluster.get_prefix(leader)} tc", f"dev site{cluster.sites[leader]}"
    rate = f"{get_parameter('LINK_KBIT', 4000)}kbit"
    run_shell(f"""{tc} qdisc add {device} root handle 1: htb
        {tc} class add {device} parent 1: classid 1:1 htb rate {rate} quantum 9000
        {tc} qdisc add {device} parent 1:1 bfifo limit 100000
        {tc} filter add {device} protocol ip prio 1 u32 match ip dst 10.1.0.0/16 flowid 1:1""")
    return cluster.run_client("-size=20000 -workers=60 -interval=500ms -duration=60s -max-latency=10s")


run_scenario(check_puts)
