"""Starts a routed cluster, runs key-load against it, and measures its nodes."""

import json
import re
import subprocess
from pathlib import Path
from typing import Any

from routed_cluster import Cluster, get_host


def start_cluster(layout: str, header: str, memory_limit_mib: int = 768) -> Cluster:
    cluster = Cluster(layout, header)
    cluster.flags = f"--memory-limit {memory_limit_mib}MiB"
    cluster.start_nodes(*cluster.roles)
    if not cluster.wait_until_safe(60):
        raise TimeoutError("the new cluster is not safe after 60 s")
    return cluster


def start_load(gateway: int, flags: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(["key-load", f"-endpoint={get_host(gateway)}:2379", *flags.split()], stdout=subprocess.PIPE)


def read_summary(name: str, load: subprocess.Popen[bytes]) -> dict[str, Any]:
    summary = dict(json.loads(load.communicate()[0]))
    print(f"{name}: {summary}")
    return summary


def get_leader(cluster: Cluster, shard_id: int) -> int:
    return int(next(shard["leader"] for shard in cluster.get_status()["shards"] if shard["id"] == shard_id))


def get_peak_resident_mib(cluster: Cluster) -> dict[int, int]:
    statuses = {node: Path(f"/proc/{process.pid}/status").read_text() for node, process in cluster.processes.items()}
    return {node: int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10 for node, status in statuses.items()}
