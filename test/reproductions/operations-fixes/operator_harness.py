"""Starts kshard nodes on loopback, and runs the operator's commands against them."""

import atexit
import base64
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from types import TracebackType
from typing import Any, NoReturn, TypeVar

IS_CONTROL = bool(os.environ.get("CONTROL"))
# The layout of deploy/cluster.yaml.
SAMPLE_ROLES = {node: "coordinator" if node <= 3 else "storage, gateway" for node in range(1, 7)}
# With two shards, no node has a replica of both.
DISJOINT_ROLES = {
    1: "coordinator",
    **dict.fromkeys(range(2, 8), "storage"),
    8: "gateway",
}

Value = TypeVar("Value")
CommandResult = subprocess.CompletedProcess[str]
started_processes: list[subprocess.Popen[bytes]] = []


def kill_started_processes() -> None:
    for process in started_processes:
        process.kill()


def handle_setup_error(
    error_type: type[BaseException],
    error: BaseException,
    traceback: TracebackType | None,
) -> None:
    sys.__excepthook__(error_type, error, traceback)
    kill_started_processes()
    os._exit(2)


atexit.register(kill_started_processes)
sys.excepthook = handle_setup_error

# PROGRAM=kshard-v0.4.0 runs that release instead of kshard.
if program_path := shutil.which(os.environ.get("PROGRAM", "")):
    link_directory = Path(tempfile.mkdtemp(prefix="program-"))
    (link_directory / "kshard").symlink_to(program_path)
    os.environ["PATH"] = f"{link_directory}:{os.environ['PATH']}"


def start_process(command: Sequence[object], log_path: Path) -> subprocess.Popen[bytes]:
    with log_path.open("a") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
    started_processes.append(process)
    return process


def wait_until(get_result: Callable[[], Value | None], description: str, timeout: float = 60) -> Value:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := get_result():
            return result
        time.sleep(0.1)
    raise TimeoutError(f"timeout of {timeout} s while waiting for {description}")


def report_result(is_correct: bool, expected: str, actual: str) -> NoReturn:
    print(f"expected: {expected}; got: {actual}")
    sys.exit(0 if is_correct else 1)


def run_command(*command: object, is_quiet: bool = False) -> CommandResult:
    """Returns the result with both output streams in stdout."""
    result = subprocess.run(
        list(map(str, command)),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=300,
        check=False,
    )
    if not is_quiet:
        print(f"$ {' '.join(result.args)[:120]}  [exit {result.returncode}]")
        for line in result.stdout.splitlines()[-24:]:
            print("    " + line[:300])
    return result


def find_confirmation(result: CommandResult) -> str | None:
    match = re.search(r"--confirm ([0-9a-f]+)", result.stdout)
    return match.group(1) if match else None


class EtcdClient:
    def __init__(self, endpoints: str) -> None:
        self.endpoints = endpoints
        self.last_error = ""

    def run_etcdctl(self, *arguments: object, stdin: str = "") -> Any:
        """Returns the decoded response, or None after an error."""
        command = [
            "timeout",
            "10",
            "etcdctl",
            "--endpoints",
            self.endpoints,
            "-w",
            "json",
        ]
        result = subprocess.run(
            [*command, *map(str, arguments)],
            capture_output=True,
            input=stdin,
            text=True,
            check=False,
        )
        self.last_error = result.stderr
        return json.loads(result.stdout) if result.returncode == 0 else None

    def put_key(self, key: str, value: str) -> int:
        response = wait_until(lambda: self.run_etcdctl("put", key, stdin=value), f"the put of {key}")
        return int(response["header"]["revision"])

    def update_key(self, key: str, value: str, mod_revision: int) -> bool:
        """Reports whether a put that is conditional on mod_revision succeeded."""
        response = self.run_etcdctl("txn", stdin=f'mod("{key}") = "{mod_revision}"\n\nput {key} {value}\n\n\n')
        return bool(response and response.get("succeeded"))

    def read_values(self, prefix: str, *flags: object) -> dict[str, str] | None:
        """Returns None after an error."""
        response = self.run_etcdctl("get", prefix, "--prefix", *flags)
        if response is None:
            return None
        return {
            base64.b64decode(pair["key"]).decode(): base64.b64decode(pair.get("value", "")).decode()
            for pair in response.get("kvs", [])
        }


class Cluster(EtcdClient):
    def __init__(
        self,
        roles: dict[int, str],
        shard_count: int = 2,
        replica_count: int = 3,
        base_port: int = 21000,
    ) -> None:
        super().__init__("")
        self.shard_count, self.replica_count = shard_count, replica_count
        self.base_port = base_port
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.directory = Path(tempfile.mkdtemp(prefix="kshard-"))
        self.cluster_file = self.directory / "cluster.yaml"
        self.write_cluster_file(roles)

    def write_cluster_file(self, roles: dict[int, str]) -> None:
        """Sets the nodes of later starts and commands."""
        self.roles = roles
        lines = [
            "name: production",
            f"shards: {self.shard_count}",
            f"replicas: {self.replica_count}",
            "nodes:",
        ]
        for node, node_roles in roles.items():
            lines += [
                f"  - id: {node}",
                f"    peer_address: 127.0.0.1:{self.base_port + node}",
                f"    roles: [{node_roles}]",
            ]
            if "gateway" in node_roles:
                lines += [f"    client_address: {self.get_endpoint(node)}"]
        self.cluster_file.write_text("\n".join(lines) + "\n")
        self.endpoints = ",".join(self.get_endpoint(node) for node in roles if "gateway" in roles[node])

    def get_endpoint(self, node: int) -> str:
        return f"127.0.0.1:{self.base_port + 50 + node}"

    def get_data_directory(self, node: int) -> Path:
        return self.directory / str(node)

    def get_node_flags(self, node: int) -> list[str]:
        return [
            f"--cluster-file={self.cluster_file}",
            f"--id={node}",
            f"--data-dir={self.get_data_directory(node)}",
        ]

    def start_nodes(self, *nodes: int, flags: Sequence[str] = (), program: str = "kshard") -> None:
        for node in nodes:
            command = [program, "node", "--memory-limit=512MiB", *flags]
            self.processes[node] = start_process(command + self.get_node_flags(node), self.directory / f"{node}.log")

    def start_all_nodes(self) -> None:
        self.start_nodes(*self.roles)
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        wait_until(lambda: self.get_status().get("is_ready"), "a leader of each shard")

    def kill_nodes(self, *nodes: int) -> None:
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.processes.pop(node).wait()

    def erase_disks(self, *nodes: int) -> None:
        for node in nodes:
            shutil.rmtree(self.get_data_directory(node), ignore_errors=True)
            self.get_data_directory(node).mkdir()

    def detach_disks(self, label: str, *nodes: int) -> None:
        """Renames the data directories, and leaves empty ones."""
        for node in nodes:
            self.get_data_directory(node).rename(self.directory / f"{label}-{node}")
        self.erase_disks(*nodes)

    def attach_disks(self, label: str, *nodes: int) -> None:
        """Replaces the data directories by those that detach_disks has renamed."""
        self.erase_disks(*nodes)
        for node in nodes:
            (self.directory / f"{label}-{node}").rename(self.get_data_directory(node))

    def restart_with_empty_disks(self, *nodes: int) -> None:
        self.kill_nodes(*nodes)
        self.erase_disks(*nodes)
        self.start_nodes(*nodes)
        time.sleep(3)

    def run_kshard(self, *arguments: object, is_quiet: bool = False) -> CommandResult:
        return run_command("kshard", *arguments, "--endpoints", self.endpoints, is_quiet=is_quiet)

    def get_status(self) -> Any:
        """Returns an empty dictionary after an error."""
        result = self.run_kshard("status", "--output=json", "--command-timeout=8s", is_quiet=True)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def list_replica_nodes(self, shard: int) -> list[int]:
        shards = wait_until(self.get_status, "the status")["shards"]
        return next(entry["replicas"] for entry in shards if entry["id"] == shard)

    def recover_shard(self, shard: int, *flags: str) -> CommandResult:
        arguments = ["recover", "shard", str(shard), *flags]
        confirmation = wait_until(
            lambda: find_confirmation(self.run_kshard(*arguments, is_quiet=True)),
            f"a plan for shard {shard}",
        )
        return self.run_kshard(*arguments, "--confirm", confirmation)

    def recover_catalog(self, *flags: str) -> CommandResult:
        """Runs inspect, plan and apply on the stopped nodes. Returns the result of plan."""
        nodes = [node for node, roles in self.roles.items() if roles != "gateway"]
        output_directory = Path(tempfile.mkdtemp(prefix="plan-"))
        plan_path = output_directory / "plan"
        command = ["kshard", "recover", "catalog"]
        for node in nodes:
            report = subprocess.check_output([*command, "inspect", *self.get_node_flags(node)])
            (output_directory / f"{node}.report").write_bytes(report)
        plan_command = [
            *command,
            "plan",
            *flags,
            f"--cluster-file={self.cluster_file}",
            f"--output={plan_path}",
            *output_directory.glob("*.report"),
        ]
        confirmation = find_confirmation(run_command(*plan_command, is_quiet=True))
        result = run_command(*plan_command, "--confirm", confirmation)
        result.check_returncode()
        for node in nodes:
            run_command(*command, "apply", plan_path, *self.get_node_flags(node), is_quiet=True).check_returncode()
        return result
