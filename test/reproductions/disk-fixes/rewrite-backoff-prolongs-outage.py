#!/usr/bin/env python3
"""Reads of blob files fail with EIO for 35 s on all storage nodes, starting during the rewrite of a blob file.

The shard must accept writes within 10 s after the errors end. CONTROL=1 lets the errors last for 2 s.
"""

import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import space_cluster as harness


def list_blob_files(node: int) -> set[Path]:
    return set(Path(str(node)).absolute().glob("store/replica-*/*.blob"))


def inject_read_errors(process: subprocess.Popen[bytes], node: int, barrier: threading.Barrier) -> None:
    blob_files = list_blob_files(node)
    if not harness.poll_until(lambda: list_blob_files(node) - blob_files, 90, 0.0003):
        raise TimeoutError(f"node {node} has started no rewrite in 90 s")
    process.send_signal(signal.SIGSTOP)
    command = [
        "strace",
        "-qf",
        f"--attach={process.pid}",
        "-o/dev/null",
        "--trace=pread64,read",
        "--inject=pread64,read:error=EIO",
    ]
    tracer = subprocess.Popen(command + [f"-P{path}" for path in blob_files])
    time.sleep(0.5)
    barrier.wait(90)
    process.send_signal(signal.SIGCONT)
    time.sleep(2 if harness.IS_CONTROL else 35)
    tracer.terminate()
    tracer.wait()


def check_behavior() -> bool:
    cluster = harness.Cluster()
    cluster.start_cluster()
    harness.write_data(100)
    revision = harness.delete_namespaces("acegikmoqsuwy")
    for node in harness.STORAGE_NODES:  # A restart flushes the values to blob files.
        cluster.stop_node(node)
        cluster.start_nodes(node)
        harness.wait_until_safe()
    time.sleep(8)
    barrier = threading.Barrier(len(harness.STORAGE_NODES))
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(inject_read_errors, cluster.processes[node], node, barrier)
            for node in harness.STORAGE_NODES
        ]
        harness.compact_history(revision)
        for future in futures:
            future.result()
    end_time = time.monotonic()
    harness.poll_until(
        lambda: harness.run_client("write", count=1, timeout="1s")["acknowledged_count"],
        70,
    )
    outage = time.monotonic() - end_time
    harness.print_step(
        f"expected: a write within 10 s after the errors; got: {outage:.1f} s, exited nodes {cluster.list_exited_nodes()}"
    )
    return outage < 10


harness.run_reproduction(check_behavior)
