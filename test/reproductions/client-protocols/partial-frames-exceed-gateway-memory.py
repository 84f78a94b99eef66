#!/usr/bin/env python3
"""4,000 TLS connections that stop inside an upload must fit in a gateway of 256 MiB. In the control they stop between frames."""

import resource
import socket
import ssl
import time
from contextlib import suppress

from gateway_cluster import CLIENT_PORT, GATEWAY, IS_CONTROL, Cluster, get_parameter, run_scenario
from http2_frames import DATA, PREFACE, SETTINGS, encode_frame, encode_headers


def start_upload(context: ssl.SSLContext) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", CLIENT_PORT))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = context.wrap_bio(incoming, outgoing, server_hostname="localhost")
    while not session.version():
        with suppress(ssl.SSLWantReadError):
            session.do_handshake()
        connection.sendall(outgoing.read())
        if not session.version():
            incoming.write(connection.recv(65536))
    session.write(PREFACE + encode_frame(SETTINGS, 0, 0, b"") + encode_headers(1, "/etcdserverpb.KV/Put"))
    connection.sendall(outgoing.read())
    connection.recv(65536)
    key = b"/registry/secrets/default/large"
    message = b"\0" + (100_000).to_bytes(4) + bytes([0x0A, len(key)]) + key
    frames = encode_frame(DATA, 0, 1, message.ljust(16384, b"x")) + 2 * encode_frame(DATA, 0, 1, bytes(16384))
    session.write(frames[:16393] if IS_CONTROL else frames[:49152])
    ciphertext = outgoing.read()
    connection.sendall(ciphertext if IS_CONTROL else ciphertext[:-100])
    return connection


def check_memory() -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
    with Cluster(256, has_tls=True) as cluster:
        context = ssl.create_default_context(cafile=cluster.pki_directory / "ca.crt")
        context.load_cert_chain(cluster.pki_directory / "client.crt", cluster.pki_directory / "client.key")
        context.set_alpn_protocols(["h2"])
        connections = [start_upload(context) for _ in range(get_parameter("CONNECTIONS", 4000))]
        time.sleep(5)
        peak_mib = cluster.get_peak_mib(GATEWAY)
        return (
            peak_mib <= 256,
            f"expected: at most 256 MiB resident; got: {peak_mib} MiB, {len(connections)} connections",
        )


run_scenario(check_memory)
