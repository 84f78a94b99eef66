#!/usr/bin/env python3
"""Revisions stay unique and in real-time order while the coordinators of new clusters fail beside bursts of writes."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from operator_harness import SAMPLE_ROLES, EtcdClient, report_result
from upgrade_cluster import UpgradeCluster


def record_write(endpoints: str, index: int) -> tuple[float, float, int]:
    """Returns the start time, end time and revision."""
    start_time = time.monotonic()
    revision = EtcdClient(endpoints).put_key(f"/registry/{random.choice(['events', 'secrets'])}/a/{index}", "value")
    return start_time, time.monotonic(), revision


deadline = time.monotonic() + 130
while time.monotonic() < deadline:
    cluster = UpgradeCluster(SAMPLE_ROLES)
    cluster.start_program("kshard", *cluster.roles)
    cluster.wait_until_ready()
    writes: list[tuple[float, float, int]] = []
    for write_count in [*random.choices([0, 3, 8, 14, 17], k=5), 50]:
        cluster.wait_until_safe().check_returncode()
        node, is_paused = random.randint(1, 3), random.random() < 0.3
        cluster.processes[node].send_signal(signal.SIGSTOP if is_paused else signal.SIGKILL)
        with ThreadPoolExecutor(4) as pool:
            indexes = range(len(writes), len(writes) + write_count)
            writes += pool.map(record_write, [cluster.endpoints] * write_count, indexes)
        cluster.kill_nodes(node)
        cluster.start_program("kshard", node)
    revisions = {write[2] for write in writes}
    is_ordered = all(first[2] < second[2] for first in writes for second in writes if first[1] < second[0])
    is_complete = len(cluster.read_values("/registry/") or {}) == len(revisions) == len(writes)
    max_latency = max(write[1] - write[0] for write in writes)
    print(f"{len(writes)} writes up to revision {max(revisions)}, {max_latency=:.1f}")
    if not is_ordered or not is_complete or max_latency > 10:
        report_result(False, "no violation", f"{is_ordered=}, {is_complete=}, {max_latency=:.1f}")
    cluster.kill_nodes(*cluster.roles)
report_result(True, "no violation", "none")
