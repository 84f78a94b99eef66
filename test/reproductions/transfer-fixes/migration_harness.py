"""Starts kshard and etcd on loopback. KSHARD selects the program, such as kshard-v0.4.0."""

import base64
import json
import os
import subprocess
import tempfile
import time
import traceback
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

IS_CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = os.environ.get("KSHARD", "kshard")
FIRST_ETCD_USER_ID = 61000
started_processes: list[subprocess.Popen[bytes]] = []


def run_test(test: Callable[[], bool]) -> NoReturn:
    """Exits with status 0 if test returns True, 1 if it returns False, and 2 on an exception."""
    exit_status = 2
    try:
        exit_status = 0 if test() else 1
    finally:
        if exit_status == 2:
            traceback.print_exc()
        for process in started_processes:
            process.kill()
        os._exit(exit_status)


def start_process(command: list[str], log_path: Path, user_id: int | None = None) -> subprocess.Popen[bytes]:
    with log_path.open("a") as log:
        started_processes.append(subprocess.Popen(command, stdout=log, stderr=log, user=user_id))
    return started_processes[-1]


def wait_until(condition: Callable[[], Any], description: str, timeout: float = 90) -> Any:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.1)
    raise TimeoutError(f"timeout of {timeout} s while waiting for {description}")


def run_etcdctl(endpoints: str, *arguments: str, value: bytes | None = None) -> Any:
    """Returns the decoded response, or None after an error."""
    command = ["etcdctl", "--endpoints", endpoints, "-w", "json", *arguments]
    result = subprocess.run(command, capture_output=True, input=value, check=False)
    return json.loads(result.stdout) if result.returncode == 0 else None


def encode_text(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


class Cluster:
    """Three nodes with all roles. Further nodes have only the storage role."""

    def __init__(self, node_count: int = 3, shard_count: int = 8) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="kshard-"))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.endpoints = ",".join(f"127.0.0.1:{21050 + node}" for node in (1, 2, 3))
        text = f"name: production\nshards: {shard_count}\nreplicas: 3\nnodes:\n"
        for node in (1, 2, 3):
            text += f"  - id: {node}\n    roles: [coordinator, storage, gateway]\n"
            text += f"    peer_address: 127.0.0.1:{21000 + node}\n    client_address: 127.0.0.1:{21050 + node}\n"
        for node in range(4, node_count + 1):
            text += f"  - id: {node}\n    roles: [storage]\n    peer_address: 127.0.0.1:{21000 + node}\n"
        (self.directory / "cluster.yaml").write_text(text)
        for node in range(1, node_count + 1):
            self.start_node(node)
        wait_until(
            lambda: run_etcdctl(self.endpoints, "get", "/", "--prefix"),
            "a list of all shards",
        )

    def start_node(self, node: int) -> None:
        command = [
            PROGRAM,
            "node",
            f"--cluster-file={self.directory}/cluster.yaml",
            f"--id={node}",
        ]
        command += [f"--data-dir={self.directory}/{node}", "--memory-limit=1GiB"]
        self.processes[node] = start_process(command, self.directory / f"{node}.log")

    def run_kshard(self, *arguments: str, endpoints: str = "") -> int:
        start_time = time.monotonic()
        command = [PROGRAM, *arguments, "--endpoints", endpoints or self.endpoints]
        result = subprocess.run(
            command,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            check=False,
        )
        print(f"$ {' '.join(command)}  [exit {result.returncode} after {time.monotonic() - start_time:.1f} s]")
        for line in result.stdout.splitlines()[-8:]:
            print("    " + line[:400])
        return result.returncode


class EtcdCluster:
    """Each member runs as its own user, so that nft can match its packets."""

    def __init__(self, member_count: int, base_port: int = 22000) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="etcd-"))
        self.directory.chmod(0o777)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.peer_urls = [f"http://127.0.0.1:{base_port + index}" for index in range(member_count)]
        self.client_urls = [f"http://127.0.0.1:{base_port + 50 + index}" for index in range(member_count)]
        self.endpoints = ",".join(self.client_urls)
        for index in range(member_count):
            self.start_member(index)
        for url in self.client_urls:
            self.wait_for_member(url)

    def wait_for_member(self, url: str) -> None:
        wait_until(lambda: run_etcdctl(url, "get", "/"), f"a read from {url}")

    def start_member(self, index: int) -> None:
        peer_url, client_url = self.peer_urls[index], self.client_urls[index]
        command = [
            os.environ.get("ETCD", "etcd"),
            f"--name=member-{index}",
            f"--data-dir={self.directory}/{index}",
        ]
        command += [
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
        ]
        command += [
            f"--listen-client-urls={client_url}",
            f"--advertise-client-urls={client_url}",
        ]
        command += [
            "--initial-cluster",
            ",".join(f"member-{other}={url}" for other, url in enumerate(self.peer_urls)),
        ]
        self.processes[index] = start_process(command, self.directory / f"{index}.log", FIRST_ETCD_USER_ID + index)

    def call_member(self, index: int, method: str, body: dict[str, Any]) -> Any:
        url = f"{self.client_urls[index]}/v3/{method}"
        with urllib.request.urlopen(url, json.dumps(body).encode(), timeout=10) as response:
            return json.load(response)


class RunningImport:
    """The constructor returns once the import is ready for the cut-over."""

    def __init__(self, source: EtcdCluster, target: Cluster) -> None:
        directory = Path(tempfile.mkdtemp(prefix="import-"))
        self.cutover_file, self.log_path = directory / "cutover", directory / "log"
        command = [
            PROGRAM,
            "import",
            "--source-endpoints",
            source.endpoints,
            "--endpoints",
            target.endpoints,
        ]
        self.process = start_process([*command, f"--cutover-file={self.cutover_file}"], self.log_path)
        wait_until(
            lambda: "ready for the cut-over" in self.log_path.read_text(),
            "the line 'ready for the cut-over'",
        )

    def finish_cutover(self) -> int:
        self.cutover_file.touch()
        exit_status = self.process.wait(timeout=600)
        print(f"$ {PROGRAM} import  [exit {exit_status}]")
        for line in self.log_path.read_text().splitlines()[-8:]:
            print("    " + line[:400])
        return exit_status
