"""Runs a kshard cluster in one network namespace for each site, with an adjustable delay between sites."""

import fcntl
import itertools
import json
import multiprocessing
import os
import queue
import socket
import struct
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn

IS_CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = os.environ.get("PROGRAM", "kshard")  # For example, kshard-v0.4.0.
FORK_CONTEXT = multiprocessing.get_context("fork")
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
DATA, HEADERS, RST_STREAM, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 3, 4, 6, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4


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
        time.sleep(0.5)
    return False


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_HEADER)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    return descriptor


class PutClient:
    """Calls etcd's Put on one HTTP/2 connection, without retries."""

    def __init__(self, host: str) -> None:
        self.socket = socket.create_connection((host, 2379))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        self.stream_id, self.send_window = -1, 65535
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send_frame(SETTINGS, 0, 0, b"")
        self.send_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        headers = {
            b":method": b"POST",
            b":scheme": b"http",
            b":path": b"/etcdserverpb.KV/Put",
            b":authority": host.encode(),
            b"content-type": b"application/grpc",
            b"te": b"trailers",
        }
        self.header_block = b"".join(
            bytes([0, len(name)]) + name + bytes([len(value)]) + value for name, value in headers.items()
        )

    def send_frame(self, kind: int, flags: int, stream_id: int, data: bytes) -> None:
        header = struct.pack(">IBBI", len(data), kind, flags, stream_id)[1:]
        self.socket.sendall(header + data)

    def read_frame(self) -> tuple[int, int, int]:
        header = b"\0" + self.reader.read(9)
        length, kind, flags, stream_id = struct.unpack(">IBBI", header)
        data = self.reader.read(length)
        if kind in (SETTINGS, PING) and not flags & ACK:
            self.send_frame(kind, ACK, 0, data if kind == PING else b"")
        elif kind == WINDOW_UPDATE and stream_id == 0:
            self.send_window += int.from_bytes(data, "big")
        return kind, flags, stream_id

    def put_key(self, key: bytes, value: bytes) -> bool:
        """Returns whether the put was acknowledged. It must fit in one 16 KiB frame."""
        message = b"".join(
            bytes([tag, len(field) & 127 | 128, len(field) >> 7]) + field for tag, field in ((10, key), (18, value))
        )
        data = struct.pack(">BI", 0, len(message)) + message
        while self.send_window < len(data):
            self.read_frame()
        self.stream_id += 2
        self.send_window -= len(data)
        self.send_frame(HEADERS, END_HEADERS, self.stream_id, self.header_block)
        self.send_frame(DATA, END_STREAM, self.stream_id, data)
        has_response = False
        while True:
            kind, flags, stream_id = self.read_frame()
            if stream_id == self.stream_id:
                has_response = has_response or kind == DATA
                if kind == RST_STREAM or flags & END_STREAM:
                    return has_response


class Cluster:
    """Nodes that are not in sites run in site 1, as the clients do. These use the last node of roles."""

    def __init__(
        self,
        roles: dict[int, str],
        sites: dict[int, int],
        settings: str = "",
        shard_count: int = 1,
    ) -> None:
        self.sites, self.gateway = sites, max(roles)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.round_trip_seconds = FORK_CONTEXT.RawValue("d", 0.0)
        self.drops_packets = FORK_CONTEXT.RawValue("b", 0)
        self.create_links()
        with open("cluster.yaml", "w") as file:
            file.write(f"name: sites\nshards: {shard_count}\n")
            file.write(f"settings: {{{settings}}}\nnodes:\n")
            for node, role in roles.items():
                host = self.get_host(node)
                run_shell(f"{self.get_prefix(node)} ip addr add {host}/32 dev lo")
                fields = f'id: {node}, roles: [{role}], peer_address: "{host}:2380"'
                if "gateway" in role:
                    fields += f', client_address: "{host}:2379"'
                file.write(f"  - {{{fields}}}\n")
        self.endpoint = f"{self.get_host(self.gateway)}:2379"

    def create_links(self) -> None:
        self.prefixes, self.tunnels = {1: ""}, {1: open_tunnel("site1")}
        for site in set(self.sites.values()):
            holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
            time.sleep(0.5)
            self.prefixes[site] = f"nsenter -t {holder.pid} -n"
            self.tunnels[site] = open_tunnel(f"site{site}")
            run_shell(f"ip link set site{site} netns {holder.pid}")
        for site, prefix in self.prefixes.items():
            run_shell(f"""{prefix} ip link set lo up
                {prefix} ip addr add 10.{site}.0.254/8 dev site{site}
                {prefix} ip link set site{site} mtu 60000 txqueuelen 10000 up""")
            FORK_CONTEXT.Process(target=self.forward_packets, args=(site,)).start()

    def forward_packets(self, site: int) -> None:
        packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

        def write_packets() -> None:
            while True:
                due_time, packet = packets.get()
                if (delay := due_time - time.monotonic()) > 0:
                    time.sleep(delay)
                # Byte 17 of an IPv4 header is the second one of the destination address.
                if packet[0] >> 4 == 4 and not self.drops_packets.value:
                    os.write(self.tunnels[packet[17]], packet)

        threading.Thread(target=write_packets).start()
        while packet := os.read(self.tunnels[site], 65536):
            packets.put((time.monotonic() + self.round_trip_seconds.value / 2, packet))

    def get_host(self, node: int) -> str:
        return f"10.{self.sites.get(node, 1)}.0.{node}"

    def get_prefix(self, node: int) -> str:
        return self.prefixes[self.sites.get(node, 1)]

    def put_keys(self, prefix: str, key_count: int, value_bytes: int) -> None:
        client_count = 32

        def put_part(first_index: int) -> None:
            client = PutClient(self.get_host(self.gateway))
            for index in range(first_index, key_count, client_count):
                key = f"{prefix}{index:07}".encode()
                if not client.put_key(key, os.urandom(value_bytes)):
                    raise RuntimeError(f"the put of {key!r} failed")

        with ThreadPoolExecutor(client_count) as executor:
            list(executor.map(put_part, range(client_count)))

    def find_shards_with_same_leader(self) -> tuple[int, int]:
        pairs = itertools.combinations(self.get_status()["shards"], 2)
        return next((a["id"], b["id"]) for a, b in pairs if a["leader"] == b["leader"])

    def start_nodes(self, *nodes: int) -> None:
        for node in nodes:
            command = (
                f"{self.get_prefix(node)} {PROGRAM} node --insecure --id {node}"
                f" --cluster-file cluster.yaml --data-dir data-{node} --memory-limit 1GiB"
            )
            with open(f"node-{node}.log", "a") as log:
                self.processes[node] = subprocess.Popen(command.split(), stderr=log)

    def run_kshard(self, arguments: str) -> str:
        command = [PROGRAM, *arguments.split(), "--endpoints", self.endpoint]
        return subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL)

    def run_etcdctl(self, arguments: str, timeout: int = 10) -> bool:
        """Returns whether the call succeeded within timeout seconds."""
        command = f"etcdctl --endpoints {self.endpoint} --command-timeout={timeout}s {arguments}"
        result = subprocess.run(command.split(), capture_output=True, check=False)
        return result.returncode == 0

    def get_status(self) -> dict[str, Any]:
        try:
            return dict(json.loads(self.run_kshard("status --output json")))
        except subprocess.CalledProcessError:
            return {}

    def wait_until_ready(self) -> None:
        if not wait_until(lambda: self.get_status().get("is_ready"), 120):
            raise TimeoutError("is_ready is false after 120 s")
