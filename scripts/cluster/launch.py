#!/usr/bin/env python3
"""Start, stop or kill the nodes that the cluster file places on this machine.

Without --pki-directory the nodes have no TLS, so use a trusted network. Starting skips nodes that already run.
"""

import argparse
import fcntl
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from cluster_file import Node, read_nodes

FLOCK_FORMAT = "hhqqi"  # struct flock on 64-bit Linux
POLL_SECONDS = 0.02
MIN_MEMORY_LIMIT_MIB = 256
MIN_THREAD_COUNT = 2


def start_detached(
    command: list[str], log_path: Path, environment: dict[str, str] | None = None
) -> subprocess.Popen[bytes]:
    """Start command in its own session, with environment added to that of this process."""
    with log_path.open("ab") as log:
        variables = os.environ | (environment or {})
        return subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=variables, start_new_session=True
        )


@dataclass(frozen=True)
class LocalNode:
    """A node of this machine."""

    id: int
    data_directory: Path
    log_path: Path
    command: list[str]
    environment: dict[str, str]

    def find_pid(self) -> int | None:
        """Return the process that holds the lock of the data directory."""
        try:
            with (self.data_directory / "LOCK").open("rb") as lock_file:
                query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, 0, 0, 0, 0)
                lock_type, _, _, _, pid = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(lock_file, fcntl.F_GETLK, query))
        except FileNotFoundError:
            return None
        return None if lock_type == fcntl.F_UNLCK else int(pid)

    def start_process(self) -> None:
        """Start the node in the background, unless it runs."""
        if self.find_pid() is None:
            start_detached(self.command, self.log_path, self.environment)

    def send_signal(self, number: signal.Signals) -> bool:
        """Signal the node, and return whether it was running."""
        pid = self.find_pid()
        if pid is not None:
            os.kill(pid, number)
        return pid is not None

    def stop_process(self, number: signal.Signals) -> None:
        """Signal the node and wait until it has exited."""
        stop_nodes([self], number)


def stop_nodes(nodes: Iterable[LocalNode], number: signal.Signals) -> None:
    """Signal all nodes at once, and wait until they have exited."""
    for node in [node for node in nodes if node.send_signal(number)]:
        while node.find_pid() is not None:
            time.sleep(POLL_SECONDS)


def terminate_process(pid_path: Path, word: str) -> bool:
    """Stop the process in pid_path with SIGTERM if its command line contains word, and return whether it ran."""

    def is_running() -> bool:
        try:
            return word.encode() in Path(f"/proc/{pid_path.read_text()}/cmdline").read_bytes()
        except OSError:
            return False

    was_running = is_running()
    if was_running:
        os.kill(int(pid_path.read_text()), signal.SIGTERM)
    while is_running():
        time.sleep(POLL_SECONDS)
    return was_running


def add_node_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the flags that list_local_nodes needs."""
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--host", required=True, help="this machine's name in the cluster file")
    parser.add_argument("--kshard", type=Path, required=True, help="path of the kshard program")
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--memory-limit", help="memory budget of each process; default: a share of the machine's")
    parser.add_argument("--pki-directory", type=Path, help="output of `kshard certs`, which enables mutual TLS")


def list_client_tls_flags(pki_directory: Path | None, name: str) -> list[str]:
    """Return the flags with which a command uses the certificate name."""
    files = {"cacert": "ca.crt", "cert": f"{name}.crt", "key": f"{name}.key"}
    return [f"--{flag}={pki_directory / file}" for flag, file in files.items()] if pki_directory else []


def list_node_tls_flags(pki_directory: Path | None, node_id: int) -> list[str]:
    """Return the security flags of `kshard node`."""
    if not pki_directory:
        return ["--insecure"]
    files = {"trusted-ca": "ca.crt", "cert": f"node-{node_id}.crt", "key": f"node-{node_id}.key"}
    return [f"--{prefix}{flag}-file={pki_directory / file}" for prefix in ("", "peer-") for flag, file in files.items()]


def list_local_nodes(arguments: argparse.Namespace) -> list[LocalNode]:
    """Return the nodes of arguments.host. If there are several, they divide its memory and processors."""
    nodes = read_nodes(arguments.cluster_file, host=arguments.host)
    memory_limit, environment = arguments.memory_limit, {}
    if len(nodes) > 1:
        memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        memory_limit = memory_limit or f"{max(memory_bytes // 2**20 // 2 // len(nodes), MIN_MEMORY_LIMIT_MIB)}MiB"
        environment = {"GOMAXPROCS": str(max(len(os.sched_getaffinity(0)) // len(nodes), MIN_THREAD_COUNT))}

    def describe_node(node: Node) -> LocalNode:
        data_directory = arguments.data_directory / str(node["id"])
        command = [str(arguments.kshard), "node", "--enable-pprof", f"--id={node['id']}"]
        command += list_node_tls_flags(arguments.pki_directory, node["id"])
        command += [f"--cluster-file={arguments.cluster_file}", f"--data-dir={data_directory}"]
        for flag, address in (("peer", node["peer_address"]), ("client", node.get("client_address"))):
            if address:
                command.append(f"--listen-{flag}=0.0.0.0:{address.rpartition(':')[2]}")
        if memory_limit:
            command.append(f"--memory-limit={memory_limit}")
        log_path = arguments.output_directory / f"node-{node['id']}.log"
        return LocalNode(node["id"], data_directory, log_path, command, environment)

    return [describe_node(node) for node in nodes]


def main() -> None:
    """Apply the action to every local node."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["start", "stop", "kill"])
    add_node_arguments(parser)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for node in list_local_nodes(arguments):
        if arguments.action == "start":
            node.start_process()
        else:
            node.stop_process(signal.SIGTERM if arguments.action == "stop" else signal.SIGKILL)


if __name__ == "__main__":
    main()
