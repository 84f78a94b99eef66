"""Runs a cluster with the same round trip between all nodes, and none between clients and gateways."""

import itertools
import os
import re
import threading
import time
from pathlib import Path

from routed_cluster import Cluster, wait_until


class DistantCluster(Cluster):
    """Starts one put per second, from its creation on."""

    def __init__(self, layout: str, round_trip_ms: int, shard_count: int = 1, replica_count: int = 3) -> None:
        header = f"shards: {shard_count}\nreplicas: {replica_count}\nsettings: {{dead_node_timeout: 10m}}"
        super().__init__(os.environ.get("LAYOUT", layout), header)
        self.start_nodes(*self.roles)
        if not self.wait_until_safe(60):
            raise TimeoutError("the new cluster is not safe after 60 s")
        self.initial_status = self.get_status()
        self.round_trip_ms = int(os.environ.get("ROUND_TRIP_MS", round_trip_ms))
        self.stall_limit = 10 + 20 * self.round_trip_ms / 1000
        for source, target in itertools.permutations(self.roles, 2):
            self.set_link(source, target, self.round_trip_ms // 2)
        self.acknowledged_puts: list[tuple[float, float]] = []  # Start and end times, ordered by the latter.
        threading.Thread(target=self.start_puts, daemon=True).start()
        self.measure_stall()

    def put_key(self) -> None:
        start_time = time.monotonic()
        if self.run_client("etcdctl put /registry/pods/default/a value --command-timeout=25s", 26).returncode == 0:
            self.acknowledged_puts.append((start_time, time.monotonic()))

    def start_puts(self) -> None:
        while True:
            threading.Thread(target=self.put_key, daemon=True).start()
            time.sleep(1)

    def measure_stall(self) -> float:
        """Returns the seconds until the acknowledgement of a put that starts after this call, at most 120."""
        now = time.monotonic()
        wait_until(lambda: any(start_time > now for start_time, _ in self.acknowledged_puts), 120)
        return time.monotonic() - now

    def find_log_lines(self, pattern: str) -> list[str]:
        lines = [line for path in Path().glob("node-*.log") for line in path.read_text().splitlines()]
        return sorted(line for line in lines if re.search(pattern, line))

    def find_leader(self, shard: int) -> int:
        return int(re.findall(r" node=(\d+)", self.find_log_lines(f" shard={shard} is_leader=true")[-1])[0])
