#!/usr/bin/env python3
"""Each round interrupts an undo at a paused gateway, and runs concurrent undos of the right file during moves.

The keys then move again, or the other nodes restart, before the gateway continues. No key may get the wrong value.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from operator_harness import SAMPLE_ROLES, Cluster, report_result, start_process, wait_until
from pausing_proxy import PausingProxy
from private_state import isolate_state

PREFIX = "/registry/secrets/"
KEYS = [f"{PREFIX}{namespace}/{index}" for namespace in "abc" for index in range(20)]
FLAGS = [f"--prefix={PREFIX}", "--overwrite"]

isolate_state()
cluster = Cluster({**SAMPLE_ROLES, 7: "gateway"}, shard_count=3)
cluster.start_all_nodes()
cluster.endpoints = ",".join(cluster.get_endpoint(node) for node in (4, 5, 6))
for value in ("outdated", "current"):
    for key in KEYS:
        cluster.put_key(key, value)
    cluster.run_kshard("backup", f"{value}.backup", is_quiet=True).check_returncode()


def move_namespaces() -> None:
    for namespace in "abc":
        cluster.run_kshard(
            "move", f"{PREFIX}{namespace}/", "--to", random.randint(1, 3), is_quiet=True
        ).check_returncode()


outdated_counts = []
for round_index in range(9):
    proxy = PausingProxy(cluster.processes[7], cluster.get_endpoint(7), b"outdated")
    command = ["kshard", "restore", "outdated.backup", *FLAGS, f"--endpoints={proxy.endpoint}"]
    first_undo = start_process(command, Path("log"))
    wait_until(proxy.paused.is_set, "the pause of gateway 7")
    time.sleep(0.5)
    first_undo.send_signal(signal.SIGINT)
    first_undo.wait(30)
    cluster.run_etcdctl("del", random.choice(KEYS))
    with ThreadPoolExecutor() as executor:
        undos = [
            executor.submit(cluster.run_kshard, "restore", "current.backup", *FLAGS, is_quiet=True) for _ in range(3)
        ]
        move_namespaces()
    for undo in undos:
        undo.result().check_returncode()
    if round_index % 3 != 0:
        move_namespaces()
    if round_index % 3 != 1:
        cluster.kill_nodes(4, 5, 6)
        cluster.start_nodes(4, 5, 6)
        cluster.wait_until_ready()
    cluster.processes[7].send_signal(signal.SIGCONT)
    time.sleep(4)
    values = list(wait_until(lambda: cluster.read_values(PREFIX), "a list").values())
    outdated_counts.append(len(KEYS) - values.count("current"))
    if outdated_counts[-1]:
        break
report_result(not any(outdated_counts), "no outdated value in any round", str(outdated_counts))
