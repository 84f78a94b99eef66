#!/usr/bin/env python3
"""Runs 50 concurrent commands of one kind and of several kinds, and then slow commands beside loops of conflicting ones.

Each case runs directly and through a proxy that delays each direction by LINK_DELAY seconds. Each command must succeed.
SYNC_DELAY slows the coordinators' disks. CLIENT_PROGRAM replaces kshard in the commands.
"""

import contextlib
import os
import queue
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from operator_harness import SAMPLE_ROLES, Cluster, report_result, run_command, start_process
from private_state import isolate_state

COMMAND_COUNT = 50
LINK_DELAY = float(os.environ.get("LINK_DELAY", "1"))
CLIENT_PROGRAM = os.environ.get("CLIENT_PROGRAM", "kshard")
PREFIX = "/registry/secrets/"
COMMANDS = [
    "settings --min-retention={index}h",
    f"rule pin {PREFIX} --shards=1 --no-wait",
    f"rule pin {PREFIX}tenant-{{index}}/ --shards=2 --no-wait",
    "balancer off",
    "rule clear --all",
    f"split {PREFIX} --at=m --no-wait",
    f"cancel {PREFIX}",
    "status",
]
failures: list[str] = []


def forward_data(source: socket.socket, destination: socket.socket) -> None:
    chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def send_chunks() -> None:
        with contextlib.suppress(OSError):
            while (chunk := chunks.get())[1]:
                time.sleep(max(chunk[0] - time.monotonic(), 0))
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_WR)

    threading.Thread(target=send_chunks, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            chunks.put((time.monotonic() + LINK_DELAY, data))
    chunks.put((0, b""))


def accept_connections() -> None:
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", int(direct_endpoint.split(":")[1])))
        for sockets in ((client, server), (server, client)):
            threading.Thread(target=forward_data, args=sockets, daemon=True).start()


def time_command(command: str, index: int, endpoint: str) -> float:
    start_time = time.monotonic()
    result = run_command(CLIENT_PROGRAM, *command.format(index=index).split(), "--endpoints", endpoint, is_quiet=True)
    if result.returncode != 0:
        failures.append(f"{command}: {result.stdout}")
    return time.monotonic() - start_time


def run_commands(description: str, commands: list[str], endpoints: list[str], count: int = COMMAND_COUNT) -> None:
    with ThreadPoolExecutor(count) as executor:
        durations = sorted(executor.map(time_command, commands * count, range(count), endpoints * count))
    print(f"{description}: median {durations[count // 2]:.1f} s, maximum {durations[-1]:.1f} s, {len(failures)} failed")


def repeat_command(command: str) -> None:
    while not is_finished.is_set():
        time_command(command, 1, direct_endpoint)


isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.run_kshard("status", "--wait-until-safe=60s", is_quiet=True).check_returncode()
if sync_delay := os.environ.get("SYNC_DELAY"):
    for node in (1, 2, 3):
        tracer = ["strace", "--follow-forks", f"--attach={cluster.processes[node].pid}", "--trace=fdatasync,fsync"]
        start_process([*tracer, f"--inject=fdatasync,fsync:delay_enter={sync_delay}"], Path(os.devnull))
listener = socket.create_server(("127.0.0.1", 0), backlog=COMMAND_COUNT)
direct_endpoint, slow_endpoint = cluster.get_endpoint(4), f"127.0.0.1:{listener.getsockname()[1]}"
threading.Thread(target=accept_connections, daemon=True).start()

links = {
    "direct": [direct_endpoint],
    "slow": [slow_endpoint],
    "mixed": [slow_endpoint, direct_endpoint, cluster.get_endpoint(5)],
}
for link, link_endpoints in links.items():
    run_commands(f"{link}, one setting", COMMANDS[:1], link_endpoints)
    run_commands(f"{link}, one rule", COMMANDS[1:2], link_endpoints)
    run_commands(f"{link}, all kinds", COMMANDS, link_endpoints)

is_finished = threading.Event()
with ThreadPoolExecutor(len(COMMANDS)) as loop_executor:
    loops = loop_executor.map(repeat_command, COMMANDS)
    run_commands("slow, beside loops", COMMANDS, [slow_endpoint], len(COMMANDS))
    is_finished.set()
    list(loops)
report_result(not failures, "no failure", str(Counter(failures).most_common(5)))
