"""Measures the puts of shard 1 while the disks of its leader and of some other nodes stall."""

import os
import time

from key_load import get_leader, read_summary, start_load
from routed_cluster import Cluster, run_shell

STALL_LIMIT_SECONDS, FAULT_SECONDS = 10, 50


def start_disk_cluster(layout: str, header: str) -> Cluster:
    cluster = Cluster(layout, header, has_disks=True)
    cluster.start_nodes(*cluster.roles)
    if not cluster.wait_until_safe(60):
        raise TimeoutError("the new cluster is not safe after 60 s")
    return cluster


def check_stalled_leader(cluster: Cluster, stalled_nodes: list[int]) -> int:
    """Freezes the file systems of stalled_nodes under puts of Pods and Events, and returns the exit status."""
    gateway = next(node for node in cluster.list_nodes("g") if node not in stalled_nodes)
    flags = f"-clients={os.environ.get('CLIENT_COUNT', '8')} -interval=100ms -duration={FAULT_SECONDS + 5}s"
    loads = {name: start_load(gateway, f"-key=/registry/{name}/a/# {flags}") for name in ("pods", "events")}
    time.sleep(4)
    if (leader := get_leader(cluster, 1)) not in stalled_nodes:
        raise RuntimeError(f"the leadership of shard 1 has moved to node {leader} before the fault")
    try:
        run_shell("; ".join(f"fsfreeze -f disk-{node}" for node in stalled_nodes))
        time.sleep(FAULT_SECONDS)
        status = cluster.get_status()
    finally:
        run_shell("; ".join(f"fsfreeze -u disk-{node}" for node in stalled_nodes))
    print(f"stalled nodes: {stalled_nodes}; problems: {status.get('problems')}")
    for shard in status.get("shards", []):
        print(f"shard {shard['id']}: leader {shard['leader']}, replicas {shard['replicas']}")
    max_gap = {name: read_summary(name, load) for name, load in loads.items()}["pods"]["max_gap"]
    print(f"expected at most {STALL_LIMIT_SECONDS} s between successful puts of shard 1, got {max_gap:.1f} s")
    return int(max_gap > STALL_LIMIT_SECONDS)
