"""Samples the CPUs and the nodes of a `kshard dev` cluster, in the format of cluster/monitor.py."""

import contextlib
import os
import re
import threading
import time
from pathlib import Path
from typing import Self

from monitor import read_cpu_counters, read_node_counters, read_process_usage
from samples import Machine, Sample
from timeline import Report

# A sample with the nodes' metrics costs the gateways CPU time, so it is rarer.
INTERVAL_SECONDS, DETAILED_INTERVAL_SECONDS = 0.5, 2.0


def read_metrics_addresses(cluster_file: Path) -> dict[str, str]:
    """Returns the metrics address for each peer address of the cluster file that `kshard dev` wrote."""
    text = cluster_file.read_text()
    return dict(zip(*(re.findall(rf"{name}_address: *(\S+)", text) for name in ("peer", "metrics")), strict=True))


def read_waiting_counters(directory: Path) -> Sample:
    """Returns the seconds that the threads of the process at directory in /proc waited for a CPU, and its disk I/O."""
    queued_nanoseconds = sum(int(path.read_text().split()[1]) for path in directory.glob("task/*/schedstat"))
    io_counters = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
    return {
        "rate:queued threads": queued_nanoseconds / 1e9,
        "rate:disk read bytes": int(io_counters["read_bytes"]),
        "rate:disk written bytes": int(io_counters["write_bytes"]),
    }


class Sampler:
    """A context in which a thread on sampler_cpus takes samples. Read them after its end.

    Each node of the cluster's status counts as one Machine. With metrics_addresses, its samples are detailed.
    """

    def __init__(
        self,
        nodes: list[Report],
        metrics_addresses: dict[str, str] | None,
        server_cpus: set[int],
        sampler_cpus: set[int],
    ) -> None:
        self.node_statuses, self.metrics_addresses = nodes, metrics_addresses
        self.server_cpus, self.sampler_cpus = server_cpus, sampler_cpus
        self.interval = DETAILED_INTERVAL_SECONDS if metrics_addresses else INTERVAL_SECONDS
        self.nodes = [Machine(str(node["id"]), node["roles"][0], []) for node in nodes]
        self.server_samples: list[Sample] = []
        self.machine_samples: list[Sample] = []
        self.stop_event, self.thread = threading.Event(), threading.Thread(target=self.take_samples)

    def __enter__(self) -> Self:
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_event.set()
        self.thread.join()

    def take_samples(self) -> None:
        os.sched_setaffinity(threading.get_native_id(), self.sampler_cpus)
        self.take_sample()
        while not self.stop_event.wait(self.interval):
            self.take_sample()

    def take_sample(self) -> None:
        self.server_samples.append({"time": time.time()} | read_cpu_counters(self.server_cpus))
        self.machine_samples.append({"time": time.time()} | read_cpu_counters())
        for status, node in zip(self.node_statuses, self.nodes, strict=True):
            sample = (node.samples[-1] if node.samples else {}) | {"time": time.time()}
            directory = Path("/proc", str(status["pid"]))
            with contextlib.suppress(OSError):  # A killed node keeps its last counts.
                sample |= read_process_usage(directory, node.role)
                if self.metrics_addresses:
                    sample |= read_waiting_counters(directory)
                    sample |= read_node_counters([self.metrics_addresses[status["peer_address"]]], None)
            node.samples.append(sample)
