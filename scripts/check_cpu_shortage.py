#!/usr/bin/env python3
"""Checks how a cluster with TLS reacts to a lack of CPU time, under a load whose answers are all checked.

  starved-gateway   One of three gateways shares one CPU with busy loops. Its clients must move to the others.
  starved-gateways  All gateways share that CPU. None may shed its clients.
  starved-cluster   All nodes share that CPU. No connection between them may close.
  zone-return       A zone of many small nodes is killed and restarted. Only calls on its gateways may fail.

Every client lists all gateways. The last of the process's CPUs runs the generator, and the nodes' last one the busy
loops. Handshakes are the accepted connections of the network namespace, so run nothing else in it.
The exit status is 1 if the scenario's condition does not hold.
"""

import argparse
import contextlib
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().with_name("cluster")))

from cluster_file import Node, build_nodes
from launch import list_client_tls_flags, list_node_tls_flags
from timeline import Report, print_period

SMALL_CLUSTER = {"storage_nodes": 3, "gateways": 3, "server_cpu_count": 4, "read_rate": 30_000, "fault_seconds": 30}
LARGE_CLUSTER = {"storage_nodes": 90, "gateways": 9, "server_cpu_count": 4, "read_rate": 3000, "fault_seconds": 20}
# The default options of each scenario.
SCENARIOS = {
    "starved-gateway": SMALL_CLUSTER,
    "starved-gateways": SMALL_CLUSTER,
    "starved-cluster": LARGE_CLUSTER,
    "zone-return": LARGE_CLUSTER | {"storage_nodes": 150, "server_cpu_count": 2, "read_rate": 1800},
}
FAULT_SECOND = 10
# The promised bound of a stall, and the time that the load continues after the fault's end.
MAX_STALL_SECONDS, RECOVERY_SECONDS = 10, 25
# The highest latency of a client that uses no starved gateway.
MAX_HEALTHY_LATENCY_MS = 1000
# The time after the load in which the generator must finish its requests and its check.
MAX_DRAIN_SECONDS = 60
KILLED_ZONE = "zone-2"
PRINTED_PERIOD_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("scenario", choices=SCENARIOS)
    add("--server", default="bin/kshard", help="kshard binary")
    add("--generator", default="bin/kshard-bench", help="kshard-bench binary")
    add("--output-directory", type=Path, help="new directory that keeps the logs and the generator's report")
    add("--storage-nodes", type=int, help="number of storage nodes")
    add("--gateways", type=int, help="number of gateways")
    add("--server-cpu-count", type=int, help="number of CPUs that the nodes keep once the cluster has formed")
    add("--read-rate", type=int, help="reads per second, with a sixth as many writes")
    add("--busy-loops", type=int, default=15, help="number of busy loops on the starved CPU")
    add("--fault-seconds", type=int, help="duration of the fault")
    add("--run-flags", type=shlex.split, default=[], help="further flags of `kshard-bench run`")
    parser.set_defaults(**SCENARIOS[parser.parse_args().scenario])
    return parser.parse_args()


def count_accepted_connections() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return int(values[names.index("PassiveOpens")])


def pin_process(pid: int, cpus: set[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cpus)


def start_process(command: list[str], cpus: set[int], output_path: Path, log_path: Path) -> subprocess.Popen[bytes]:
    with output_path.open("ab") as output, log_path.open("ab") as log:
        command = ["taskset", "-c", ",".join(map(str, cpus)), *command]
        return subprocess.Popen(command, stdout=output, stderr=log, env=os.environ | {"GOMAXPROCS": "2"})


class Cluster:
    """The nodes of one run, each a child process."""

    def __init__(self, options: argparse.Namespace, data_directory: Path, output_directory: Path) -> None:
        self.options, self.data_directory, self.output_directory = options, data_directory, output_directory
        *server_cpus, self.generator_cpu = sorted(os.sched_getaffinity(0))
        self.server_cpus = set(server_cpus)
        counts = {"coordinator": 3, "gateway": options.gateways, "storage": options.storage_nodes}
        self.nodes = build_nodes(
            {
                role: [f"127.0.{role_index}.{1 + index}" for index in range(count)]
                for role_index, (role, count) in enumerate(counts.items(), 1)
            }
        )
        self.gateways = [node for node in self.nodes if "client_address" in node]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.cluster_file, self.pki_directory = data_directory / "cluster.json", data_directory / "pki"
        self.client_flags = ["--endpoints", ",".join(node["client_address"] for node in self.gateways)]
        self.client_flags += list_client_tls_flags(self.pki_directory, "admin")

    def get_log_path(self, node: Node) -> Path:
        return self.output_directory / f"node-{node['id']}.log"

    def start_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            command = [self.options.server, "node", f"--id={node['id']}", f"--cluster-file={self.cluster_file}"]
            command += [f"--data-dir={self.data_directory / str(node['id'])}"]
            command += [f"--memory-limit={'2GiB' if node in self.gateways else '256MiB'}"]
            command += list_node_tls_flags(self.pki_directory, node["id"])
            log_path = self.get_log_path(node)
            self.processes[node["id"]] = start_process(command, self.server_cpus, log_path, log_path)

    def kill_nodes(self, nodes: list[Node]) -> None:
        processes = [self.processes.pop(node["id"]) for node in nodes if node["id"] in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    @contextlib.contextmanager
    def run_nodes(self) -> Iterator[None]:
        document = {"name": "shortage", "shards": max(self.options.storage_nodes // 3, 4), "nodes": self.nodes}
        self.cluster_file.write_text(json.dumps(document))
        certs_flags = [f"--cluster-file={self.cluster_file}", f"--output-dir={self.pki_directory}"]
        subprocess.check_output([self.options.server, "certs", *certs_flags])
        try:
            self.start_nodes(self.nodes)
            subprocess.check_output([self.options.server, "status", "--wait-until-safe", "2m", *self.client_flags])
            yield
        finally:
            self.kill_nodes(self.nodes)

    def spread_keys(self, dataset_flags: list[str]) -> None:
        """Splits the pods over all shards, so that every gateway and every storage node has traffic."""
        description = subprocess.check_output([self.options.generator, "describe", "pods", *dataset_flags], text=True)
        namespaces = [row.split()[0] for row in description.splitlines()[1:]]
        if (part_count := self.options.storage_nodes // 3 - 4) > 1:
            boundaries = [namespaces[len(namespaces) * index // part_count] for index in range(1, part_count)]
            command = [self.options.server, "split", "/registry/pods", "--at", ",".join(boundaries)]
            subprocess.check_output(command + self.client_flags, stderr=subprocess.STDOUT)

    def limit_cpus(self, cpu_count: int) -> None:
        self.server_cpus = set(sorted(self.server_cpus)[:cpu_count])
        for process in self.processes.values():
            pin_process(process.pid, self.server_cpus)

    @contextlib.contextmanager
    def starve_nodes(self, nodes: list[Node]) -> Iterator[None]:
        starved_cpu = max(self.server_cpus)
        command = ["taskset", "-c", str(starved_cpu), "sh", "-c", "while :; do :; done"]
        busy_loops = [subprocess.Popen(command) for _ in range(self.options.busy_loops)]
        try:
            for node in self.nodes:
                cpus = {starved_cpu} if node in nodes else self.server_cpus - {starved_cpu}
                pin_process(self.processes[node["id"]].pid, cpus)
            yield
        finally:
            for process in busy_loops:
                process.kill()
                process.wait()
            self.limit_cpus(len(self.server_cpus))

    @contextlib.contextmanager
    def stop_nodes(self, nodes: list[Node]) -> Iterator[None]:
        self.kill_nodes(nodes)
        yield
        self.start_nodes(nodes)

    def list_affected_nodes(self) -> list[Node]:
        return {
            "starved-gateway": self.gateways[:1],
            "starved-gateways": self.gateways,
            "starved-cluster": self.nodes,
            "zone-return": [node for node in self.nodes if node["zone"] == KILLED_ZONE],
        }[self.options.scenario]

    def count_log_events(self, start_time: float, killed_ids: set[int]) -> Counter[str]:
        """Counts the events from start_time on. Connections of killed nodes do not count."""
        counts: Counter[str] = Counter()
        for node in self.nodes:
            for line in self.get_log_path(node).read_text().splitlines():
                if not line.startswith("time=") or datetime.fromisoformat(line[5:].split()[0]).timestamp() < start_time:
                    continue
                closed = re.search(r'msg="no connection to peer".* peer=(\d+)', line)
                counts["closed connections"] += bool(closed and killed_ids.isdisjoint({node["id"], int(closed[1])}))
                counts["failed handshakes"] += "handshake with peer failed" in line
                counts["elections"] += "is_leader=true" in line
                counts["route changes"] += 'msg="route to peer changed"' in line
                counts["withdrawals"] += "sheds its clients" in line
        return counts


def run_load(cluster: Cluster) -> tuple[Report, Counter[str], int]:
    """Returns the generator's report, if any, the counts of events since the fault, and the generator's exit status."""
    options, affected = cluster.options, cluster.list_affected_nodes()
    dataset_flags = ["--objects", "30000", "--value-size", "1000", "--namespace-count", "200"]
    cluster.spread_keys(dataset_flags)
    subprocess.check_output(
        [options.generator, "load", *dataset_flags, *cluster.client_flags], stderr=subprocess.STDOUT
    )
    cluster.limit_cpus(options.server_cpu_count)
    command = [options.generator, "run", *dataset_flags, *cluster.client_flags, "--output", "json", "--warmup", "0s"]
    command += ["--read-rate", str(options.read_rate), "--write-rate", str(options.read_rate // 6), "--watches", "300"]
    command += ["--duration", f"{FAULT_SECOND + options.fault_seconds + RECOVERY_SECONDS}s", "--strict-revisions"]
    command += ["--connections-per-server", "2", *options.run_flags]
    report_path, log_path = cluster.output_directory / "report.json", cluster.output_directory / "generator.log"
    generator = start_process(command, {cluster.generator_cpu}, report_path, log_path)
    try:
        while "starting the load" not in log_path.read_text() and generator.poll() is None:
            time.sleep(0.05)
        time.sleep(FAULT_SECOND)
        start_time, accepted_count = time.time(), count_accepted_connections()
        kills_nodes = options.scenario == "zone-return"
        with cluster.stop_nodes(affected) if kills_nodes else cluster.starve_nodes(affected):
            time.sleep(options.fault_seconds)
        with contextlib.suppress(subprocess.TimeoutExpired):
            generator.wait(RECOVERY_SECONDS + MAX_DRAIN_SECONDS)
    finally:
        generator.kill()
    counts = cluster.count_log_events(start_time, {node["id"] for node in affected if kills_nodes})
    counts["handshakes"] = count_accepted_connections() - accepted_count
    return json.loads(report_path.read_text() or "{}"), counts, generator.wait()


def list_violations(options: argparse.Namespace, report: Report, counts: Counter[str]) -> list[str]:
    def select_entries(start: int) -> list[Report]:
        return [entry for entry in report["timeline"] if entry["second"] >= start]

    conditions = {"connections between running nodes closed": counts["closed connections"] > 0}
    if options.scenario == "starved-gateway":
        entries = select_entries(FAULT_SECOND + MAX_STALL_SECONDS)
        conditions[f"requests failed or were slow {MAX_STALL_SECONDS} s after the fault's start"] = any(
            entry["errors"] or entry["max_ms"] > MAX_HEALTHY_LATENCY_MS for entry in entries
        )
    else:
        conditions["gateways shed their clients"] = counts["withdrawals"] > 0
    if options.scenario == "zone-return":
        entries = select_entries(FAULT_SECOND + 2)
        conditions["requests failed after those of the killed gateways"] = any(entry["errors"] for entry in entries)
    return [description for description, is_violated in conditions.items() if is_violated]


def main() -> int:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The exception stops the child processes.
    # The data stays in memory, so that no disk adds a second fault.
    with tempfile.TemporaryDirectory(prefix="kshard-shortage-", dir="/dev/shm") as temporary_directory:
        output_directory = options.output_directory or Path(temporary_directory, "output")
        output_directory.mkdir(parents=True)
        cluster = Cluster(options, Path(temporary_directory), output_directory)
        with cluster.run_nodes():
            report, counts, status = run_load(cluster)
    if not report:
        print(f"FAIL: the generator ended without a report, with status {status}; {dict(counts)}")
        return 1
    for start in range(0, round(report["measured_seconds"]), PRINTED_PERIOD_SECONDS):
        print_period([report], start, start + PRINTED_PERIOD_SECONDS)
    counts["failed requests"] = sum(entry["errors"] for entry in report["timeline"])
    print(", ".join(f"{name} {count}" for name, count in counts.items()))
    violations = list_violations(options, report, counts)
    violations += [f"kshard-bench exited with status {status}"] if status else []
    print("FAIL: " + "; ".join(violations) if violations else "PASS")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
