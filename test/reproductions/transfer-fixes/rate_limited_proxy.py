"""A TCP proxy to the first gateway, limited to 4 Mbit/s in each direction unless CONTROL=1."""

import contextlib
import socket
import threading
import time

from migration_harness import IS_CONTROL

BYTES_PER_SECOND = 500_000


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            destination.sendall(data)
            time.sleep(0 if IS_CONTROL else len(data) / BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener: socket.socket) -> None:
    while True:
        client, gateway = listener.accept()[0], socket.socket()
        # With the defaults of loopback, the sockets would queue several seconds of data.
        gateway.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        gateway.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        gateway.connect(("127.0.0.1", 21051))
        for pair in ((client, gateway), (gateway, client)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def start_proxy() -> str:
    """Returns the endpoint of the proxy."""
    threading.Thread(
        target=run_proxy,
        args=(socket.create_server(("127.0.0.1", 21100)),),
        daemon=True,
    ).start()
    return "127.0.0.1:21100"
