"""Pauses a gateway just before it receives a certain request."""

import contextlib
import signal
import socket
import subprocess
import threading
import time


class PausingProxy:
    """Forwards all bytes in order. It sends SIGSTOP to gateway once, before the first data that contains marker."""

    def __init__(self, gateway: subprocess.Popen[bytes], gateway_endpoint: str, marker: bytes) -> None:
        self.gateway, self.marker = gateway, marker
        self.gateway_port = int(gateway_endpoint.split(":")[1])
        self.paused = threading.Event()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client = self.listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", self.gateway_port))
            for sockets in ((client, server), (server, client)):
                threading.Thread(target=self.forward_data, args=sockets, daemon=True).start()

    def forward_data(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self.marker in data and not self.paused.is_set():
                    self.gateway.send_signal(signal.SIGSTOP)
                    time.sleep(0.1)
                    self.paused.set()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)
