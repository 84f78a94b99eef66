"""Moves one idle key from shard 1 to shard 2, while some links are slow."""

import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from routed_cluster import Cluster, wait_until

TIMEOUT = int(os.environ.get("TIMEOUT", "120"))


def check_move(
    round_trip_ms: int, list_links: Callable[[set[int], set[int], set[int]], Iterable[tuple[int, int]]]
) -> None:
    """Exits with 1 unless the move ends. list_links gets the nodes of the cluster, the source and the destination."""
    round_trip_ms = int(os.environ.get("ROUND_TRIP_MS", round_trip_ms))
    cluster = Cluster("cg,c,c,s,s,s,s,s,s", "shards: 2\nsettings: {balancer: false}")
    cluster.start_nodes(*cluster.roles)
    if not cluster.wait_until_safe(60):
        raise TimeoutError("the new cluster is not safe after 60 s")
    source, destination = (set(shard["replicas"]) for shard in cluster.get_status()["shards"])
    links = list(list_links(set(cluster.roles), source, destination))
    for step in range(1, 11):  # A sudden delay would cause an election.
        for first, second in links:
            cluster.set_link(first, second, round_trip_ms * step // 20)
            cluster.set_link(second, first, round_trip_ms * step // 20)
        time.sleep(1.5)
    time.sleep(5)
    command = "etcdctl put /registry/pods/default/object value"
    if not wait_until(lambda: cluster.run_client(command).returncode == 0, 60):
        raise TimeoutError("no put has succeeded within 60 s")
    start_time = time.monotonic()
    has_moved = cluster.run_kshard("move pods --to 2", TIMEOUT).returncode == 0
    duration = time.monotonic() - start_time
    lines = [line for path in Path().glob("node-*.log") for line in path.read_text().splitlines()]
    for line in sorted(lines):
        if "moved a span" in line or "aborting a move" in line or "is_leader=true" in line:
            print(line)
    print(f"expected the end of the move, got {has_moved=} after {duration:.0f} s")
    os._exit(0 if has_moved else 1)
