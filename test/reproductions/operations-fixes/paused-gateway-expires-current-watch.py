#!/usr/bin/env python3
"""A gateway of a restored cluster in format 4 is paused while the coordinators restart.

A watch from the current revision must not expire there. CONTROL=1 omits the restore.
"""

import signal
import subprocess
import time
from pathlib import Path

from operator_harness import (
    IS_CONTROL,
    SAMPLE_ROLES,
    Cluster,
    report_result,
    started_processes,
    wait_until,
)

KEY = "/registry/pods/default/a"
ROUND_COUNT = 5


def run_watch_round(log_path: Path) -> bool:
    """Reports whether the watch has expired."""
    with log_path.open("w") as log:
        client = subprocess.Popen(
            [
                "etcdctl",
                f"--endpoints={cluster.get_endpoint(7)}",
                "--keepalive-time=5m",
                "watch",
                "-i",
            ],
            stdin=subprocess.PIPE,
            stdout=log,
            stderr=log,
            bufsize=0,
        )
    started_processes.append(client)
    assert client.stdin
    time.sleep(1)
    cluster.processes[7].send_signal(signal.SIGSTOP)
    for node in 1, 2, 3:
        cluster.kill_nodes(node)
        cluster.start_nodes(node, flags=["--max-format-version=4"])
        time.sleep(1.5)
    revision = cluster.put_key(KEY, "first")
    cluster.put_key(KEY, "second")
    client.stdin.write(f"watch {KEY} --rev={revision + 1}\n".encode())
    time.sleep(0.2)
    cluster.processes[7].send_signal(signal.SIGCONT)
    output = wait_until(log_path.read_text, "a watch response")
    client.kill()
    print(f"watch from {revision + 1}: {output!r}")
    time.sleep(2)
    return "compacted" in output


source = Cluster({1: "coordinator, storage, gateway"}, replica_count=1, base_port=22000)
source.start_all_nodes()
source.put_key(KEY, "restored")
source.run_kshard("backup", "cluster.backup").check_returncode()
source.kill_nodes(1)

cluster = Cluster({**SAMPLE_ROLES, 7: "gateway"})
cluster.endpoints = cluster.get_endpoint(4)
cluster.start_nodes(*cluster.roles, flags=["--max-format-version=4"])
cluster.wait_until_ready()
if not IS_CONTROL:
    cluster.run_kshard("restore", "cluster.backup").check_returncode()
expired_count = sum(run_watch_round(Path("watch.log")) for _ in range(ROUND_COUNT))
report_result(expired_count == 0, "no expired watch", f"{expired_count} of {ROUND_COUNT}")
