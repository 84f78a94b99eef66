"""Runs a kshard cluster on loopback. Each node has a private /dev/shm, as on its own machine."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

IS_CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = os.environ.get("PROGRAM", "kshard")  # For example, kshard-v0.4.0.
ALL_ROLES = "coordinator, storage, gateway"
KEY = "/registry/pods/default/object"


def run_scenario(check_scenario: Callable[[], bool]) -> NoReturn:
    """Exits with 0 if check_scenario returns True, 1 if False, and 2 if it raises."""
    exit_status = 2
    try:
        exit_status = 0 if check_scenario() else 1
    finally:
        if exit_status == 2:
            traceback.print_exc()
        os._exit(exit_status)  # The end of the PID namespace stops all children.


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def wait_until(condition: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.2)
    return False


class Cluster:
    """Clients use the node in the attribute gateway, at first the highest ID of roles."""

    def __init__(
        self,
        roles: dict[int, str],
        zones: dict[int, str] | None = None,
        shard_count: int = 1,
        settings: str = "",
    ) -> None:
        self.gateway = max(roles)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        run_shell("mkdir shm; mount -t tmpfs -o size=16m tmpfs shm")
        with open("cluster.yaml", "w") as file:
            file.write(f"name: witnesses\nshards: {shard_count}\n")
            file.write(f"settings: {{{settings}}}\nnodes:\n")
            for node, role in roles.items():
                fields = f'id: {node}, roles: [{role}], peer_address: "127.0.0.1:{21000 + node}"'
                if "gateway" in role:
                    fields += f', client_address: "127.0.0.1:{22000 + node}"'
                if zones:
                    fields += f", zone: {zones[node]}"
                file.write(f"  - {{{fields}}}\n")

    def start_nodes(self, *nodes: int, flags: str = "", program: str = PROGRAM) -> None:
        for node in nodes:
            os.makedirs(f"shm/{node}", exist_ok=True)
            script = (
                f"mount --bind shm/{node} /dev/shm; exec {program} node --id {node} {flags}"
                f" --cluster-file cluster.yaml --data-dir data-{node} --memory-limit 768MiB"
            )
            with open(f"node-{node}.log", "a") as log:
                command = ["unshare", "--mount", "sh", "-ec", script]
                self.processes[node] = subprocess.Popen(command, stderr=log)

    def stop_nodes(self, *nodes: int, signal_number: int = signal.SIGKILL) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes.pop(node).wait()

    def clear_shared_memory(self, *nodes: int) -> None:
        """Has the effect of a new pod, a new container or a reboot on the stopped nodes."""
        for node in nodes:
            shutil.rmtree(f"shm/{node}")

    def find_in_log(self, node: int, pattern: str) -> list[str]:
        return re.findall(pattern, Path(f"node-{node}.log").read_text())

    def run_client(self, command: str, timeout: int) -> str | None:
        """Returns the output, or None after an error or after timeout seconds."""
        command = f"timeout {timeout} {command} --endpoints 127.0.0.1:{22000 + self.gateway}"
        result = subprocess.run(command.split(), capture_output=True, text=True, check=False)
        return result.stdout if result.returncode == 0 else None

    def run_kshard(self, arguments: str, timeout: int = 10) -> str | None:
        return self.run_client(f"{PROGRAM} {arguments}", timeout)

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_kshard("status --output json") or "{}"))

    def wait_until_safe(self) -> None:
        if not wait_until(lambda: self.run_kshard("status --wait-until-safe 5s"), 90):
            raise TimeoutError("status --wait-until-safe fails after 90 s")

    def put_value(self, value: str) -> bool:
        return self.run_client(f"etcdctl put {KEY} {value}", 3) is not None

    def get_value(self) -> str | None:
        output = self.run_client(f"etcdctl get {KEY} --print-value-only", 3)
        return output and output.strip()

    def measure_longest_stall(self, duration: float) -> float:
        """Writes for duration seconds, and returns the longest time without an acknowledgement."""
        start_time = success_time = time.monotonic()
        longest_stall = 0.0
        while time.monotonic() < start_time + duration:
            is_acknowledged = self.put_value("probe")
            longest_stall = max(longest_stall, time.monotonic() - success_time)
            if is_acknowledged:
                success_time = time.monotonic()
            time.sleep(0.3)
        print(
            f"last acknowledged put at {success_time - start_time:.1f} s of {duration} s;"
            f" longest stall {longest_stall:.1f} s"
        )
        return longest_stall
