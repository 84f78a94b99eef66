#!/usr/bin/env python3
"""An import of 12 MB must succeed if the replies of etcd arrive at 700 kbit/s.

SLOW_LINK=target limits the requests to the gateway instead. CONTROL=1 allows 100 times that rate.
"""

import os
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from operator_harness import IS_CONTROL, Cluster, EtcdClient, report_result, run_command, start_process

BYTES_PER_SECOND = 700_000 / 8 * (100 if IS_CONTROL else 1)
IS_TARGET_SLOW = os.environ.get("SLOW_LINK") == "target"


def forward_bytes(source: socket.socket, destination: socket.socket, is_slow: bool) -> None:
    with suppress(OSError):
        while data := source.recv(8192):
            time.sleep(len(data) / BYTES_PER_SECOND if is_slow else 0)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def start_proxy(endpoint: str) -> str:
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)

    def accept_connections() -> None:
        while True:
            client, server = listener.accept()[0], socket.socket()
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
            server.connect(("127.0.0.1", int(endpoint.rsplit(":", 1)[1])))
            for arguments in ((client, server, IS_TARGET_SLOW), (server, client, not IS_TARGET_SLOW)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


etcd = EtcdClient("127.0.0.1:2379")
start_process(["etcd", "--data-dir=etcd"], Path("etcd.log"))
for index in range(100):
    etcd.put_key(f"/registry/namespaces/{index}", os.urandom(60_000).hex())
cluster = Cluster(dict.fromkeys((1, 2, 3), "coordinator, storage, gateway"))
cluster.start_all_nodes()
source, target = etcd.endpoints, cluster.get_endpoint(1)
source, target = (source, start_proxy(target)) if IS_TARGET_SLOW else (start_proxy(source), target)
start_time = time.monotonic()
importer = start_process(
    ["kshard", "import", "--cutover-file=cutover", f"--source-endpoints={source}", f"--endpoints={target}"],
    Path("import.log"),
)
time.sleep(2)
Path("cutover").touch()
exit_status = importer.wait(800)
run_command("tail", "-n", "8", "import.log")
report_result(
    exit_status == 0, "exit status 0", f"exit status {exit_status} after {time.monotonic() - start_time:.0f} s"
)
