"""Runs each node in its own network namespace, with its own /dev/shm and optionally its own ext4 file system."""

import fcntl
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

IS_CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = os.environ.get("PROGRAM", "kshard")
MTU = int(os.environ.get("MTU", "30000"))
ROLE_NAMES = {"c": "coordinator", "s": "storage", "g": "gateway"}
EXT4_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2


def exit_with_setup_error(*exception: Any) -> None:
    traceback.print_exception(*exception)
    os._exit(2)


sys.excepthook = exit_with_setup_error


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def wait_until(condition: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.1)
    return False


def get_host(node: int) -> str:
    return f"10.9.0.{100 + node}"


class Cluster:
    """layout has the role letters of each node and an optional zone, as in "csg:a,csg:b,cs:c"."""

    def __init__(self, layout: str, header: str = "", has_disks: bool = False, spare_count: int = 0) -> None:
        self.roles = {node: entry.partition(":")[0] for node, entry in enumerate(layout.split(","), 1)}
        self.zones = {node: entry.partition(":")[2] for node, entry in enumerate(layout.split(","), 1)}
        self.header, self.has_disks, self.flags = header, has_disks, "--memory-limit 768MiB"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.prefixes = {0: ""}
        self.programs: dict[int, str] = {}
        self.device_count = len(self.roles) + spare_count + 1
        command = ["packet-router", f"-devices={self.device_count}"]
        self.router = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert self.router.stdout and self.router.stdout.readline()
        run_shell("mkdir shm; mount -t tmpfs -o size=16m tmpfs shm")
        self.configure_device(0)
        for node in self.roles:
            self.create_machine(node)
        self.write_cluster_file()

    def configure_device(self, node: int) -> None:
        for command in "link set lo up", f"addr add {get_host(node)}/24 dev tun{node}":
            run_shell(f"{self.prefixes[node]} ip {command}")
        run_shell(f"{self.prefixes[node]} ip link set tun{node} mtu {MTU} txqueuelen 10000 up")

    def create_machine(self, node: int) -> None:
        holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
        self.prefixes[node] = f"nsenter -t {holder.pid} -n"
        run_shell(f"ip link set tun{node} netns {holder.pid}; mkdir disk-{node}")
        self.configure_device(node)
        if self.has_disks:
            run_shell(f"mkfs.ext4 -q -m0 -J size=16 {node}.img 3G; mount -o loop,discard {node}.img disk-{node}")

    def write_cluster_file(self) -> None:
        lines = ["name: record", self.header, "nodes:"]
        for node, letters in self.roles.items():
            fields = f"id: {node}, roles: [{', '.join(ROLE_NAMES[letter] for letter in letters)}]"
            fields += f', peer_address: "{get_host(node)}:2380", metrics_address: "{get_host(node)}:2381"'
            fields += f', client_address: "{get_host(node)}:2379"' * ("g" in letters)
            fields += f", zone: {self.zones[node]}" * bool(self.zones[node])
            lines.append(f"  - {{{fields}}}")
        Path("cluster.new").write_text("\n".join(lines) + "\n")
        os.rename("cluster.new", "cluster.yaml")

    def list_nodes(self, letter: str) -> list[int]:
        return [node for node, letters in list(self.roles.items()) if letter in letters]

    def set_link(self, source: int, target: int, delay_ms: int = 0, jitter_ms: int = 0, loss_percent: int = 0) -> None:
        assert self.router.stdin
        self.router.stdin.write(f"{source} {target} {delay_ms} {jitter_ms} {loss_percent}\n".encode())

    def start_nodes(self, *nodes: int) -> None:
        for node in nodes:
            os.makedirs(f"shm/{node}", exist_ok=True)
            script = (
                f"mount --bind shm/{node} /dev/shm; exec {self.prefixes[node]} {self.programs.get(node, PROGRAM)}"
                f" node --insecure --id {node} --cluster-file cluster.yaml --data-dir disk-{node}/data {self.flags}"
            )
            with open(f"node-{node}.log", "a") as log:
                self.processes[node] = subprocess.Popen(["unshare", "--mount", "sh", "-ec", script], stderr=log)

    def signal_nodes(self, signal_number: int, *nodes: int) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def stop_nodes(self, *nodes: int, signal_number: int = signal.SIGKILL) -> list[int]:
        self.signal_nodes(signal_number, *nodes)
        return [self.processes.pop(node).wait(70) for node in nodes]

    def delay_syncs(self, node: int, delay_ms: int) -> subprocess.Popen[bytes]:
        """Delays each fsync of node until the returned process ends."""
        calls = "fsync,fdatasync"
        command = f"strace -f -qq -o /dev/null -e trace={calls} -e inject={calls}:delay_enter={delay_ms}ms"
        return subprocess.Popen([*command.split(), "-p", str(self.processes[node].pid)], stderr=subprocess.DEVNULL)

    def unmount_disk(self, node: int) -> None:
        command = ["umount", f"disk-{node}"]
        if not wait_until(lambda: subprocess.call(command, stderr=subprocess.DEVNULL) == 0, 10):
            raise TimeoutError(f"disk-{node} is busy after 10 s")
        for process in self.processes.values():  # Each has a copy of the mount in its namespace.
            command = ["nsenter", "-t", str(process.pid), "-m", "umount", os.path.abspath(f"disk-{node}")]
            subprocess.call(command, stderr=subprocess.DEVNULL)

    def cut_power(self, *nodes: int, tears_sectors: bool = False, restores_snapshot: bool = False) -> int:
        """Kills nodes and drops their unsynced data, or a random part of it. Returns the number of torn sectors."""
        self.stop_nodes(*nodes)
        cached_files: dict[Path, bytes] = {}
        for node in nodes:
            shutil.rmtree(f"shm/{node}")
            for path in Path(f"disk-{node}/data").rglob("*") if tears_sectors else []:
                if path.is_file() and path.stat().st_mtime > time.time() - 3:
                    cached_files[path] = path.read_bytes()
            descriptor = os.open(f"disk-{node}", os.O_RDONLY)
            assert os.fstat(descriptor).st_dev != os.stat(".").st_dev
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
            os.close(descriptor)
        for node in nodes:
            self.unmount_disk(node)
            if restores_snapshot:
                os.rename(f"{node}.snapshot", f"{node}.img")
            run_shell(f"mount -o loop,discard {node}.img disk-{node}")
        return sum(persist_random_sectors(path, content) for path, content in cached_files.items() if path.exists())

    def save_snapshot(self, node: int) -> None:
        run_shell(f"fsfreeze -f disk-{node}; cp --sparse=always {node}.img {node}.snapshot; fsfreeze -u disk-{node}")

    def run_client(self, command: str, timeout: int = 10) -> subprocess.CompletedProcess[str]:
        endpoints = ",".join(f"{get_host(node)}:2379" for node in self.list_nodes("g"))
        arguments = f"timeout {timeout} {command} --endpoints {endpoints}".split()
        return subprocess.run(arguments, capture_output=True, text=True, errors="replace", check=False)

    def run_kshard(self, arguments: str, timeout: int = 10) -> subprocess.CompletedProcess[str]:
        return self.run_client(f"{PROGRAM} {arguments}", timeout)

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_kshard("status --output json").stdout or "{}"))

    def wait_until_safe(self, timeout: float) -> bool:
        return wait_until(lambda: self.run_kshard("status --wait-until-safe 3s").returncode == 0, timeout)


def persist_random_sectors(path: Path, cached_content: bytes) -> int:
    """Writes a random subset of the sectors in which path differs from cached_content, and returns their number."""
    durable_content, sector_count = path.read_bytes(), 0
    sector_bytes, probability = random.choice([512, 4096]), random.choice([0.2, 0.5, 0.9])
    with path.open("r+b", buffering=0) as file:
        for offset in range(0, len(cached_content), sector_bytes):
            sector = cached_content[offset : offset + sector_bytes]
            if sector != durable_content[offset : offset + sector_bytes] and random.random() < probability:
                os.pwrite(file.fileno(), sector, offset)
                sector_count += 1
        os.fsync(file.fileno())
    return sector_count
