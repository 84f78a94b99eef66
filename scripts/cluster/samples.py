"""Download the monitors' samples, and average them over a period."""

import json
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from cluster_file import get_host, read_nodes
from monitor import download_file

Sample = dict[str, float]
DOWNLOAD_CONCURRENCY = 64


@dataclass(frozen=True)
class Machine:
    """A host, the roles of its nodes joined by "+", and its samples. A machine that is down has none."""

    host: str
    role: str
    samples: list[Sample]


def download_samples(cluster_file: Path, port: int) -> list[Machine]:
    """Return all machines of the cluster file."""
    roles_by_host: dict[str, set[str]] = defaultdict(set)
    for node in read_nodes(cluster_file):
        roles_by_host[get_host(node)].update(node["roles"])

    def download_machine(host: str) -> Machine:
        try:
            lines = download_file(host, port, "samples.jsonl", 0).splitlines()
        except OSError:
            lines = []
        samples = [json.loads(line) for line in lines if line.endswith(b"}")]
        return Machine(host, "+".join(sorted(roles_by_host[host])), samples)

    with ThreadPoolExecutor(DOWNLOAD_CONCURRENCY) as executor:
        return list(executor.map(download_machine, roles_by_host))


def compute_usage(samples: list[Sample], start: float, end: float) -> Sample:
    """Return the mean rates and the highest gauges between two times. Restarts are skipped."""
    window = [sample for sample in samples if start <= sample["time"] <= end]
    usage: Sample = defaultdict(float)
    seconds: Sample = defaultdict(float)
    for previous, current in pairwise(window):
        for key, value in current.items():
            if key.startswith("gauge:"):
                usage[key] = max(usage[key], value)
            elif key.startswith(("rate:", "stage:")) and value >= previous.get(key, value + 1):
                usage[key] += value - previous[key]
                seconds[key] += current["time"] - previous["time"]
    return {key: value / seconds.get(key, 1) for key, value in usage.items()}
