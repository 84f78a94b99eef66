#!/usr/bin/env python3
"""SETTINGS frames on one connection with many open streams must not stall other connections.

The frames alternate between two initial window sizes. The control repeats one size.
"""

import socket
import time

from gateway_cluster import CLIENT_PORT, IS_CONTROL, Cluster, run_scenario
from http2_frames import PREFACE, encode_headers, encode_initial_window

STREAM_COUNT, FRAME_PAIR_COUNT = 60_000, 50_000


def check_latency() -> tuple[bool, str]:
    with (
        Cluster(1024) as cluster,
        socket.create_connection(("127.0.0.1", CLIENT_PORT), timeout=120) as connection,
    ):
        streams = b"".join(encode_headers(2 * index + 1, "/etcdserverpb.Watch/Watch") for index in range(STREAM_COUNT))
        connection.sendall(PREFACE + encode_initial_window(65535) + streams)
        time.sleep(2)
        frame_pair = encode_initial_window(65535 if IS_CONTROL else 65536) + encode_initial_window(65535)
        connection.sendall(frame_pair * FRAME_PAIR_COUNT)
        latencies = []
        for _ in range(6):
            start_time = time.monotonic()
            cluster.is_writable(timeout_seconds=30)
            latencies.append(round(time.monotonic() - start_time, 2))
        return max(latencies) <= 10, f"expected each etcdctl put within 10 s, got {latencies}"


run_scenario(check_latency)
