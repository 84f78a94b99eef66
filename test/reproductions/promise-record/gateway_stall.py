"""Checks that a gateway with faulty links serves a resumed watch within 10 s, or withdraws."""

import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from key_load import read_summary, start_load
from routed_cluster import Cluster, get_host, wait_until

PREFIX, KEY_COUNT, STALL_LIMIT_SECONDS, TIMEOUT_SECONDS = "/registry/pods/a/", 50, 10, 60


def is_ready(gateway: int) -> bool:
    with socket.create_connection((get_host(gateway), 2381), 5) as connection:
        connection.sendall(b"GET /readyz HTTP/1.0\r\n\r\n")
        return b" 200 " in connection.recv(16)


def count_events() -> int:
    return Path("events").read_bytes().count(f"PUT\n{PREFIX}".encode())


def check_gateway_stall(cluster: Cluster, inject_fault: Callable[[int], None]) -> int:
    """Passes the last gateway to inject_fault, and returns the exit status."""
    *_, healthy_gateway, gateway = cluster.list_nodes("g")
    read_summary("puts", start_load(healthy_gateway, f"-key={PREFIX}# -requests={KEY_COUNT} -value-bytes=2000"))
    if not wait_until(lambda: is_ready(gateway), 10):
        raise TimeoutError(f"gateway {gateway} is not ready after 10 s")
    inject_fault(gateway)
    start_time = time.time()
    with open("events", "wb") as output:
        command = f"etcdctl watch --rev 1 --prefix {PREFIX} --endpoints {get_host(gateway)}:2379"
        subprocess.Popen(command.split(), stdout=output)
    list_flags = f"-operation=list -key={PREFIX} -duration=30s -timeout=25s -interval=200ms"
    loads = {
        "lists": start_load(gateway, list_flags),
        "point reads": start_load(gateway, f"{list_flags} -operation=get -key={PREFIX}00000001"),
        "lists on the other gateway": start_load(healthy_gateway, list_flags),
    }
    wait_until(lambda: count_events() == KEY_COUNT or not is_ready(gateway), TIMEOUT_SECONDS)
    stall_seconds = time.time() - start_time
    print(f"after {stall_seconds:.1f} s: {count_events()} of {KEY_COUNT} events, is_ready={is_ready(gateway)}")
    print("problems:", cluster.get_status().get("problems"))
    for name, load in loads.items():
        read_summary(name, load)
    print(f"expected the events or a withdrawal within {STALL_LIMIT_SECONDS} s, waited {stall_seconds:.1f} s")
    return int(stall_seconds > STALL_LIMIT_SECONDS)
