#!/usr/bin/env python3
"""Measures the pauses that single faults cause, and the delay of an expiry across elections and moves.

LAYOUT selects the nodes. Each limit is the documented duration with a margin for a busy machine.
"""

import os
import signal
import socket
import time

from key_load import get_leader, read_summary, start_cluster, start_load
from routed_cluster import get_host, wait_until

WRITTEN_KEY, IDLE_KEY, EXPIRING_KEY = "/registry/pods/a/written", "/registry/pods/b/idle", "/registry/pods/c/expiring"
TTL_SECONDS = 25
cluster = start_cluster(os.environ.get("LAYOUT", "csg,csg,csg"), "shards: 2")
exceeded_names: list[str] = []


def check_duration(name: str, seconds: float, limit_seconds: float) -> None:
    print(f"{name}: expected at most {limit_seconds:.1f} s, got {seconds:.2f} s")
    if not 0 <= seconds <= limit_seconds:
        exceeded_names.append(name)


def set_loss(node: int, peers: list[int], loss_percent: int) -> None:
    for peer in set(peers) - {node}:
        cluster.set_link(node, peer, loss_percent=loss_percent)
        cluster.set_link(peer, node, loss_percent=loss_percent)


def check_leader_fault(fault: str, limit_seconds: float) -> None:
    cluster.wait_until_safe(60)
    leader = get_leader(cluster, 1)
    gateway = next(node for node in cluster.list_nodes("g") if node != leader)
    puts = start_load(gateway, f"-key={WRITTEN_KEY} -duration=9s -interval=10ms")
    gets = start_load(gateway, f"-operation=get -key={IDLE_KEY} -duration=9s -interval=10ms")
    time.sleep(2)
    if get_leader(cluster, 1) != leader:
        raise RuntimeError(f"node {leader} lost the leadership of shard 1 before the {fault}")
    if fault == "kill":
        cluster.stop_nodes(leader)
    elif fault == "pause":
        cluster.signal_nodes(signal.SIGSTOP, leader)
    else:
        set_loss(leader, [gateway] if fault == "cut from the gateway" else cluster.list_nodes("c"), 100)
    check_duration(f"puts after a {fault}", read_summary("puts", puts)["max_gap"], limit_seconds)
    read_limit_seconds = 0.4 if fault in ("kill", "pause") else limit_seconds
    check_duration(f"reads after a {fault}", read_summary("reads", gets)["max_gap"], read_limit_seconds)
    if fault == "kill":
        cluster.start_nodes(leader)
    cluster.signal_nodes(signal.SIGCONT, leader)
    set_loss(leader, list(cluster.roles), 0)
    time.sleep(3)


def is_ready(gateway: int) -> bool:
    with socket.create_connection((get_host(gateway), 2381), 5) as connection:
        connection.sendall(b"GET /readyz HTTP/1.0\r\n\r\n")
        return b" 200 " in connection.recv(16)


def check_withdrawal() -> None:
    cluster.wait_until_safe(60)
    gateway = cluster.list_nodes("g")[0]
    wait_until(lambda: is_ready(gateway), 40)
    start_time = time.time()
    set_loss(gateway, list(cluster.roles), 100)
    wait_until(lambda: not is_ready(gateway), 20)
    check_duration("withdrawal", time.time() - start_time, 5)
    start_time = time.time()
    set_loss(gateway, list(cluster.roles), 0)
    wait_until(lambda: is_ready(gateway), 40)
    check_duration("return of the gateway", time.time() - start_time, 30)


def check_expiry(action: str) -> None:
    cluster.wait_until_safe(60)
    start_time, action_count = time.time(), 0
    read_summary("put", start_load(cluster.list_nodes("g")[0], f"-key={EXPIRING_KEY} -requests=1 -ttl={TTL_SECONDS}"))
    while time.time() < start_time + TTL_SECONDS - 6:
        action_count += 1
        if action == "moves":
            cluster.run_kshard(f"move pods --to {1 + action_count % 2}").check_returncode()
        else:
            cluster.stop_nodes(leader := get_leader(cluster, 1))
            cluster.start_nodes(leader)
            cluster.wait_until_safe(3)
            time.sleep(1)
    wait_until(lambda: '"Count" : 0' in cluster.run_client(f"etcdctl get -w fields {EXPIRING_KEY}").stdout, 60)
    delay_seconds = time.time() - start_time - TTL_SECONDS
    check_duration(f"expiry after {action_count} {action}", delay_seconds, 3 if action == "moves" else 1 + action_count)


cluster.run_kshard("balancer off").check_returncode()
cluster.run_kshard("move pods --to 1").check_returncode()
cluster.run_client(f"etcdctl put {IDLE_KEY} value").check_returncode()
check_leader_fault("kill", 1)
check_leader_fault("pause", 1.5)
check_leader_fault("cut from the gateway", 1.5)
check_leader_fault("cut from the coordinators", 7)
check_withdrawal()
check_expiry("elections")
check_expiry("moves")
print(f"expected no exceeded limit, got {exceeded_names}")
os._exit(1 if exceeded_names else 0)
