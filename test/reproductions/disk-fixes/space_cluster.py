"""A cluster on loopback. Nodes 1-3 are coordinators and gateways, and nodes 4-6 are storage nodes.

It needs private mount, network and PID namespaces. KSHARD selects another binary.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

MIB = 1 << 20
VALUE_SIZE = 32 << 10
IS_CONTROL = bool(os.environ.get("CONTROL"))
BINARY = os.environ.get("KSHARD", "kshard")
STORAGE_NODES = (4, 5, 6)
ENDPOINTS_FLAG = "--endpoints=127.0.0.1:2101,127.0.0.1:2102,127.0.0.1:2103"
START_TIME = time.monotonic()


def run_reproduction(check_behavior: Callable[[], bool]) -> NoReturn:
    """Exits with 0 if check_behavior returns True, 1 if it returns False, and 2 if it raises."""
    try:
        sys.exit(0 if check_behavior() else 1)
    except Exception:  # noqa: BLE001 - every exception is a setup error
        traceback.print_exc()
        sys.exit(2)


def print_step(*parts: object) -> None:
    print(f"[{time.monotonic() - START_TIME:5.1f} s]", *parts)


def run_command(*command: object) -> str:
    return subprocess.check_output([str(part) for part in command], text=True)


def poll_until(condition: Callable[[], object], timeout: float, interval: float = 0.25) -> bool:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def is_safe() -> bool:
    command = [BINARY, "status", "--wait-until-safe", "0s", ENDPOINTS_FLAG]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def wait_until_safe() -> None:
    if not poll_until(is_safe, 60):
        raise TimeoutError("the cluster is not safe after 60 s")


def list_problems() -> list[str]:
    command = [BINARY, "status", "--output", "json", ENDPOINTS_FLAG]
    status = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    return [problem["description"] for problem in status.get("problems") or []]


def mount_tmpfs(node: int, size_mib: int) -> None:
    run_command("mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", node)


def get_free_mib() -> dict[int, int]:
    return {node: shutil.disk_usage(str(node)).free // MIB for node in STORAGE_NODES}


def set_free_space(node: int, free_mib: int) -> None:
    run_command(
        "fallocate",
        f"--length={get_free_mib()[node] - free_mib}M",
        f"{node}/other-data",
    )


def run_client(command: str, **options: object) -> Any:
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    return json.loads(run_command("store-client", command, ENDPOINTS_FLAG, *flags))


def write_data(size_mib: int, mib_per_second: int = 30, **options: object) -> int:
    """Returns the revision of the last write."""
    count, rate = size_mib * MIB // VALUE_SIZE, mib_per_second * MIB // VALUE_SIZE
    result = run_client("write", count=count, rate=rate, max_failures=8, timeout="20s", **options)
    if result["failed_count"]:
        raise RuntimeError(f"write of {size_mib} MiB failed: {result}")
    return int(result["revision"])


def delete_namespaces(letters: str) -> int:
    """Deletes the pods of one namespace per letter, and returns the last revision."""
    revision = 0
    for letter in letters:
        output = run_command(
            "etcdctl",
            ENDPOINTS_FLAG,
            "--command-timeout=60s",
            "del",
            "--prefix",
            f"/registry/pods/{letter}/",
            "-w",
            "json",
        )
        revision = int(json.loads(output)["header"]["revision"])
    return revision


def compact_history(revision: int) -> None:
    run_command("etcdctl", ENDPOINTS_FLAG, "compact", revision)


class Cluster:
    """Owns the node processes. All files are in the working directory."""

    def __init__(self, shard_count: int = 1) -> None:
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        nodes = []
        for node in range(1, 7):
            entry: dict[str, object] = {
                "id": node,
                "peer_address": f"127.0.0.1:{2000 + node}",
                "roles": ["storage"],
            }
            if node not in STORAGE_NODES:
                entry.update(
                    roles=["coordinator", "gateway"],
                    client_address=f"127.0.0.1:{2100 + node}",
                )
            nodes.append(entry)
            Path(str(node)).mkdir(0o700)
        configuration = {
            "name": "test",
            "shards": shard_count,
            "settings": {"min_retention": "0s"},
            "nodes": nodes,
        }
        Path("cluster.yaml").write_text(json.dumps(configuration))

    def start_nodes(self, *nodes: int) -> None:
        for node in nodes:
            command = [
                BINARY,
                "node",
                "--cluster-file=cluster.yaml",
                f"--id={node}",
                f"--data-dir={node}",
                "--memory-limit=768MiB",
            ]
            with Path(f"{node}.log").open("a") as log:
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_cluster(self) -> None:
        self.start_nodes(*range(1, 7))
        wait_until_safe()

    def stop_node(self, node: int) -> None:
        self.processes[node].send_signal(signal.SIGTERM)
        self.processes.pop(node).wait()

    def list_exited_nodes(self) -> list[int]:
        return [node for node, process in self.processes.items() if process.poll() is not None]
