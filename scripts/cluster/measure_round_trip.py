#!/usr/bin/env python3
"""Print the latency of the network itself: one TCP round trip, and two in a row as in a read.

The peer is another machine's monitor, whose kernel completes the handshakes that are timed.
"""

import argparse
import socket
import statistics
import time

from monitor import DEFAULT_PORT

ROUND_TRIPS_PER_READ = 2
PAUSE_SECONDS = 0.02


def time_handshake(address: tuple[str, int]) -> float:
    """Return the milliseconds that one connection takes to open."""
    with socket.socket() as connection:
        start = time.monotonic()
        connection.connect(address)
        return (time.monotonic() - start) * 1000


def main() -> None:
    """Visit the hosts in turn for the duration."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--monitor-port", type=int, default=DEFAULT_PORT)
    parser.add_argument("--duration", type=float, default=30, help="seconds")
    arguments = parser.parse_args()
    addresses = [(socket.gethostbyname(host), arguments.monitor_port) for host in arguments.hosts]
    series: list[list[float]] = []
    deadline = time.monotonic() + arguments.duration
    while time.monotonic() < deadline:
        address = addresses[len(series) % len(addresses)]
        series.append([time_handshake(address) for _ in range(ROUND_TRIPS_PER_READ)])
        time.sleep(PAUSE_SECONDS)
    for name, values in (("one", [times[0] for times in series]), ("two", [sum(times) for times in series])):
        percentiles = statistics.quantiles(values, n=100)
        print(f"{name}: {len(values)} samples, p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms")


if __name__ == "__main__":
    main()
