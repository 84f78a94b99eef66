"""Runs a kshard cluster in one network namespace for each site, with an adjustable delay and rate between sites."""

import fcntl
import multiprocessing
import os
import queue
import struct
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from typing import NoReturn

IS_CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = os.environ.get("PROGRAM", "kshard")  # For example, kshard-v0.4.0.
FORK_CONTEXT = multiprocessing.get_context("fork")
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
MAX_QUEUE_SECONDS = 0.1


def run_scenario(check_scenario: Callable[[], bool]) -> NoReturn:
    """Exits with 0 if check_scenario returns True, 1 if False, and 2 if it raises."""
    exit_status = 2
    try:
        exit_status = 0 if check_scenario() else 1
    finally:
        if exit_status == 2:
            traceback.print_exc()
        os._exit(exit_status)  # The end of the PID namespace stops all children.


def get_parameter(name: str, default: int) -> int:
    return int(os.environ.get(name, default))


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_HEADER)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    return descriptor


class Cluster:
    """Nodes that are not in sites run in site 1, as the clients do. These use the last node of roles."""

    def __init__(
        self,
        roles: dict[int, str],
        sites: dict[int, int],
        shard_count: int = 1,
        mtu: int = 9000,
    ) -> None:
        self.roles, self.sites, self.mtu = roles, sites, mtu
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.round_trip_seconds = FORK_CONTEXT.RawValue("d", 0.0)
        self.bytes_per_second = FORK_CONTEXT.RawValue("d", float("inf"))
        self.create_links()
        with open("cluster.yaml", "w") as file:
            file.write(f"name: sites\nshards: {shard_count}\nnodes:\n")
            for node, role in roles.items():
                host = self.get_host(node)
                run_shell(f"{self.get_prefix(node)} ip addr add {host}/32 dev lo")
                fields = f'id: {node}, roles: [{role}], peer_address: "{host}:2380"'
                if "gateway" in role:
                    fields += f', client_address: "{host}:2379"'
                file.write(f"  - {{{fields}}}\n")
        self.endpoint = f"{self.get_host(max(roles))}:2379"

    def create_links(self) -> None:
        self.prefixes, self.tunnels = {1: ""}, {1: open_tunnel("site1")}
        for site in set(self.sites.values()):
            holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
            while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.02)
            self.prefixes[site] = f"nsenter -t {holder.pid} -n"
            self.tunnels[site] = open_tunnel(f"site{site}")
            run_shell(f"ip link set site{site} netns {holder.pid}")
        for site, prefix in self.prefixes.items():
            run_shell(f"""{prefix} ip link set lo up
                {prefix} ip addr add 10.{site}.0.254/8 dev site{site}
                {prefix} ip link set site{site} mtu {self.mtu} txqueuelen 10000 up""")
        for site in self.prefixes:
            FORK_CONTEXT.Process(target=self.forward_packets, args=(site,)).start()

    def forward_packets(self, site: int) -> None:
        packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

        def write_packets() -> None:
            while True:
                due_time, packet = packets.get()
                if (delay := due_time - time.monotonic()) > 0:
                    time.sleep(delay)
                # Byte 17 of an IPv4 header is the second one of the destination address.
                if packet[0] >> 4 == 4:
                    os.write(self.tunnels[packet[17]], packet)

        threading.Thread(target=write_packets).start()
        idle_time = 0.0
        while packet := os.read(self.tunnels[site], 65536):
            now = time.monotonic()
            if idle_time - now <= MAX_QUEUE_SECONDS:
                idle_time = max(idle_time, now) + len(packet) / self.bytes_per_second.value
                packets.put((idle_time + self.round_trip_seconds.value / 2, packet))

    def get_host(self, node: int) -> str:
        return f"10.{self.sites.get(node, 1)}.0.{node}"

    def get_prefix(self, node: int) -> str:
        return self.prefixes[self.sites.get(node, 1)]

    def start_node(self, node: int, program: str = PROGRAM, limit_mib: int = 1024) -> None:
        command = (
            f"{self.get_prefix(node)} {program} node --id {node}"
            f" --cluster-file cluster.yaml --data-dir data-{node} --memory-limit {limit_mib}MiB"
        )
        if os.path.isdir("pki"):
            for prefix in ("--", "--peer-"):
                command += (
                    f" {prefix}cert-file=pki/node-{node}.crt {prefix}key-file=pki/node-{node}.key"
                    f" {prefix}trusted-ca-file=pki/ca.crt"
                )
        else:
            command += " --insecure"
        with open(f"node-{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(command.split(), stderr=log)

    def start_remaining_nodes(self) -> None:
        for node in self.roles.keys() - self.processes.keys():
            self.start_node(node)
        command = f"etcdctl --endpoints {self.endpoint} --command-timeout=2s put /probe 1"
        if os.path.isdir("pki"):
            command += " --cacert=pki/ca.crt --cert=pki/client.crt --key=pki/client.key"
        for _ in range(60):
            if subprocess.run(command.split(), capture_output=True, check=False).returncode == 0:
                return
            time.sleep(0.5)
        raise TimeoutError("no successful put in 60 attempts")

    def start_client(self, flags: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(["transfer-client", f"-endpoint={self.endpoint}", *flags.split()])

    def run_client(self, flags: str) -> bool:
        """Returns whether all calls succeeded."""
        exit_status = self.start_client(flags).wait()
        assert exit_status in (0, 1), exit_status
        return exit_status == 0

    def start_haproxy(self) -> subprocess.Popen[bytes]:
        """Makes later clients use HAProxy in site 1, with the documented settings."""
        with open("haproxy.cfg", "w") as file:
            file.write(f"""listen gateway
                mode http
                timeout connect 5s
                timeout client 1h
                timeout server 1h
                bind 127.0.0.1:2379 proto h2
                server gateway {self.get_host(max(self.roles))}:2379 proto h2\n""")
        proxy = subprocess.Popen(["haproxy", "-n", "100", "-f", "haproxy.cfg"])
        self.endpoint = "127.0.0.1:2379"
        time.sleep(1)
        return proxy
