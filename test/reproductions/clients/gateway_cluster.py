"""Runs a cluster on loopback: nodes 1 to 3 are coordinators and storage nodes, and node 4 is the gateway."""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, Self

IS_CONTROL = os.environ.get("CONTROL") == "1"
NODES = (1, 2, 3, 4)
GATEWAY = 4
CLIENT_PORT, PEER_BASE_PORT, METRICS_BASE_PORT = 23790, 23800, 23810
ENDPOINT = f"127.0.0.1:{CLIENT_PORT}"


def run_scenario(scenario: Callable[[], tuple[bool, str]]) -> NoReturn:
    """scenario returns (is_correct, message). An exception is a setup error."""
    try:
        is_correct, message = scenario()
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        sys.exit(2)
    print(message)
    sys.exit(0 if is_correct else 1)


def get_parameter(name: str, default: int) -> int:
    return int(os.environ.get(name, default))


class Cluster:
    def __init__(self, limit_mib: int, has_tls: bool = False, file_limit: int = 0) -> None:
        self.limit_mib, self.has_tls, self.file_limit = limit_mib, has_tls, file_limit
        self.directory = Path(tempfile.mkdtemp(prefix="cluster-"))
        self.cluster_file = self.directory / "cluster.yaml"
        self.pki_directory = self.directory / "pki"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        lines = ["name: production", "shards: 4", "nodes:"]
        for node in NODES:
            roles = "gateway" if node == GATEWAY else "coordinator, storage"
            lines += [
                f"  - id: {node}",
                f"    roles: [{roles}]",
                f"    peer_address: 127.0.0.1:{PEER_BASE_PORT + node}",
                f"    metrics_address: 127.0.0.1:{METRICS_BASE_PORT + node}",
            ]
        lines.append(f"    client_address: {ENDPOINT}")
        self.cluster_file.write_text("\n".join(lines) + "\n")

    def __enter__(self) -> Self:
        if self.has_tls:
            command = [
                "kshard",
                "certs",
                f"--cluster-file={self.cluster_file}",
                f"--output-dir={self.pki_directory}",
            ]
            subprocess.run(command, check=True, capture_output=True)
        for node in NODES:
            self.start_node(node)
        deadline = time.monotonic() + 60
        while not self.is_writable():
            if time.monotonic() > deadline:
                raise TimeoutError("no successful put within 60 s")
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def start_node(self, node: int) -> None:
        command = [
            "kshard",
            "node",
            f"--cluster-file={self.cluster_file}",
            f"--id={node}",
            f"--data-dir={self.directory}/{node}",
            f"--memory-limit={self.limit_mib}MiB",
        ]
        for prefix in ("--", "--peer-") if self.has_tls else ():
            command += [
                f"{prefix}cert-file={self.pki_directory}/node-{node}.crt",
                f"{prefix}key-file={self.pki_directory}/node-{node}.key",
                f"{prefix}trusted-ca-file={self.pki_directory}/ca.crt",
            ]
        if self.file_limit:
            command = ["prlimit", f"--nofile={self.file_limit}", *command]
        with (self.directory / f"{node}.log").open("a") as log:
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def is_writable(self, timeout_seconds: int = 2) -> bool:
        command = [
            "etcdctl",
            f"--endpoints={ENDPOINT}",
            f"--dial-timeout={timeout_seconds}s",
            f"--command-timeout={timeout_seconds}s",
            "put",
            "/probe",
            "1",
        ]
        if self.has_tls:
            command += [
                f"--cacert={self.pki_directory}/ca.crt",
                f"--cert={self.pki_directory}/client.crt",
                f"--key={self.pki_directory}/client.key",
            ]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def get_peak_mib(self, node: int) -> int:
        status = Path(f"/proc/{self.processes[node].pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) // 1024
