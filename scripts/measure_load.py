#!/usr/bin/env python3
"""Runs the reference load against `kshard dev` on one machine, and prints a summary of each scenario.

It starts the cluster, fills it unless the data directory exists, and runs the scenarios in order. The exit status is
that of the first kshard-bench run that fails. docs/performance.md has the results.
"""

import argparse
import contextlib
import json
import mmap
import multiprocessing
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any

Report = dict[str, Any]

SCENARIO_FLAGS = {
    "steady": [],
    "storm": ["--storm-at", "10s", "--page-size", "500", "--end-after-storm"],
    "storm-stream": ["--storm-at", "10s", "--stream-relists", "--list-timeout", "5m", "--end-after-storm"],
    "list": ["--list-type", "pods", "--list-page-size", "5000"],
    "move": [],
    "cold-start": [],
    "kill": [],
    "pause": [],
}
# The move of events starts at this second of the load, and that of leases after it.
MOVE_START_SECOND = 10
# In a cold start, the nodes stop and start this many seconds before the load.
STOP_LEAD_SECONDS, START_LEAD_SECONDS = 12, 2
# The node that leads the pods is killed or paused at the first of these seconds of the load, and returns at the second.
FAULT_SECOND, RETURN_SECOND = 12, 22
SLO_MILLISECONDS = {"read": 25, "write": 50, "write_to_watcher": 50}
POINT_OPERATIONS = {"read": "read", "write": "write", "write_to_watcher": "watcher"}
# The memory that the nodes, their files and the generator use for each object of the dataset.
TOUCHED_BYTES_PER_OBJECT = 20_000
SAMPLE_INTERVAL_SECONDS = 0.25
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("scenarios", nargs="+", choices=SCENARIO_FLAGS, help="scenarios to run on one cluster, in this order")
    add("--server", default="bin/kshard", help="kshard binary")
    add("--generator", default="bin/kshard-bench", help="kshard-bench binary")
    add("--server-cpus", default="0-15", help="CPU list of the cluster")
    add("--generator-cpus", default="16-31", help="CPU list of the generator")
    add("--data-dir", type=Path, help="data directory to keep or reuse; without it, a temporary one")
    add("--report-dir", type=Path, help="directory that receives each scenario's JSON report and log")
    add("--objects", type=int, default=4_000_000, help="number of objects")
    add("--pod-fraction", type=float, default=1 / 3, help="share of the objects that are pods")
    add("--pod-shards", type=int, default=1, help="number of shards to spread the pods over before the fill")
    add("--rate-scale", type=float, default=1, help="factor on 150,000 reads/s and 25,000 writes/s")
    add("--duration", type=int, default=60, help="seconds of a scenario without a storm")
    add("--storm-timeout", type=int, default=300, help="seconds after which the load of a storm ends at the latest")
    add("--start-delay", type=int, default=30, help="seconds from the generator's start to the load of a cold start")
    add("--shards", type=int, default=12, help="number of shards")
    add("--storage-nodes", type=int, default=6, help="number of storage nodes")
    add("--gateways", type=int, default=4, help="number of gateways")
    add("--port", type=int, default=23790, help="port of the first gateway")
    add("--server-flags", type=shlex.split, default=[], help="further flags of `kshard dev`, as --server-flags='...'")
    add("--run-flags", type=shlex.split, default=[], help="further flags of `kshard-bench run`")
    add("--during", help="shell command to start with each load; it gets ENDPOINTS, DATA_DIRECTORY and SCENARIO")
    return parser.parse_args()


def parse_cpu_list(cpu_list: str) -> set[int]:
    ranges = [part.split("-") for part in cpu_list.split(",")]
    return {cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1)}


def touch_pages(byte_count: int, barrier: Barrier) -> None:
    with mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        for offset in range(0, byte_count, mmap.PAGESIZE):
            memory[offset] = 1
        barrier.wait()


def touch_memory(byte_count: int) -> None:
    """Makes a virtual machine's host supply memory now, because a first access during the load stalls a CPU."""
    byte_count = min(byte_count, os.sysconf("SC_AVPHYS_PAGES") * mmap.PAGESIZE * 3 // 4)
    process_count = len(os.sched_getaffinity(0))
    arguments = (byte_count // process_count, multiprocessing.Barrier(process_count))
    processes = [multiprocessing.Process(target=touch_pages, args=arguments) for _ in range(process_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()


@dataclass
class CpuSample:
    unix_time: float
    # The CPU seconds of the servers' CPUs ("busy", from an arbitrary origin), of each role without restarted nodes,
    # and that the host withheld from all CPUs ("stolen").
    seconds: dict[str, float]


def take_cpu_sample(server_cpus: set[int], nodes: list[Report]) -> CpuSample:
    """Derives the busy time from the idle time, which the kernel measures. It only samples user and system time, and
    at 250 Hz those samples all fall on one phase of kshard's tick of 4 ms."""
    ticks = Counter(busy=round(time.monotonic() * CLOCK_TICKS_PER_SECOND * len(server_cpus)))
    for name, *fields in (line.split() for line in Path("/proc/stat").read_text().splitlines()):
        if name.startswith("cpu") and name != "cpu":
            _user, _nice, _system, idle, iowait, _irq, _softirq, steal = map(int, fields[:8])
            ticks["stolen"] += steal
            ticks["busy"] -= idle + iowait + steal if int(name[3:]) in server_cpus else 0
    for node in nodes:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A killed node keeps its last count.
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
            node["ticks"] = int(fields[11]) + int(fields[12])
        ticks[node["roles"][0]] += node.get("ticks", 0)
    return CpuSample(time.time(), {name: count / CLOCK_TICKS_PER_SECOND for name, count in ticks.items()})


def format_cores(report: Report, samples: list[CpuSample]) -> str:
    start = datetime.fromisoformat(report["start_time"]).timestamp() + report["warmup_seconds"]
    window = [sample for sample in samples if start <= sample.unix_time <= start + report["measured_seconds"]]
    first, last = window[0], window[-1]
    cores = {
        name: (last.seconds[name] - first.seconds[name]) / (last.unix_time - first.unix_time) for name in last.seconds
    }
    # Time that the host withholds from a waking CPU counts as both idle and stolen, which makes "busy" too low.
    busy = max(cores.pop("busy"), sum(cores.values()) - cores["stolen"])
    return f"cores {busy:.1f} (" + ", ".join(f"{name} {value:.1f}" for name, value in sorted(cores.items())) + ")"


def compute_p99(counts: Counter[int]) -> int:
    remaining = counts.total() * 0.99
    for milliseconds in sorted(counts):
        if (remaining := remaining - counts[milliseconds]) <= 0:
            return milliseconds
    return 0


def count_latencies(report: Report, operation: str) -> defaultdict[int, Counter[int]]:
    """Returns the number of successes for each second of the load and each latency in milliseconds."""
    counts_by_second: defaultdict[int, Counter[int]] = defaultdict(Counter)
    for entry in report["timeline"]:
        if entry["operation"] == operation and entry["second"] < report["warmup_seconds"] + report["measured_seconds"]:
            counts = entry.get("latency_counts", {})
            counts_by_second[entry["second"]].update({int(key): count for key, count in counts.items()})
    return counts_by_second


def format_operation(report: Report, operation: str) -> str:
    counts_by_second = count_latencies(report, operation)
    seconds = sorted(((compute_p99(counts), second) for second, counts in counts_by_second.items()), reverse=True)
    worst = " ".join(f"{p99}@{second}" for p99, second in seconds[:3])
    row = report["operations"][operation]
    return (
        f"{POINT_OPERATIONS[operation]:7} p50 {row['p50_ms']:.1f} p99 {row['p99_ms']:.1f} max {row['max_ms']:.0f}; "
        f"p99 of the median second {seconds[len(seconds) // 2][0]}, worst {worst}"
    )


def print_summary(scenario: str, report: Report, samples: list[CpuSample]) -> None:
    operations, storm = report["operations"], report["watches"]["storm_recovery"]
    lags = ", ".join(
        f"{kind} {report[kind + '_lag']['p99_ms']:.2f}/{report[kind + '_lag']['max_ms']:.0f}"
        for kind in ("scheduling", "socket")
    )
    print(f"{scenario}: {report['measured_seconds']:.0f} s, {format_cores(report, samples)}")
    for operation in POINT_OPERATIONS:
        if operation in operations:
            print(" ", format_operation(report, operation))
    if storm["count"]:
        longest_relist = operations.get("relist", {}).get("max_ms", 0)
        print(
            f"  storm   {storm['count']} current; p50 {storm['p50_ms'] / 1e3:.1f} s, "
            f"p99 {storm['p99_ms'] / 1e3:.1f} s, "
            f"last {storm['max_ms'] / 1e3:.1f} s; longest relist {longest_relist / 1e3:.1f} s"
        )
    if lists := report.get("full_lists"):
        durations = " ".join(f"{entry['seconds']:.1f}" for entry in lists[:8])
        print(f"  lists   {lists[0]['objects']} objects in {lists[0]['pages']} pages: {durations} s")
    print(
        f"  generator {report['generator_cores']:.1f} cores, lag p99/max {lags}; "
        f"failed {sum(row['errors'] for row in operations.values())}, "
        f"violations {report['check']['violation_count']}, incomplete {len(report.get('incomplete', []))}",
        flush=True,
    )


def format_window(report: Report, seconds: range) -> str:
    latencies = [count_latencies(report, operation) for operation in POINT_OPERATIONS]
    p99s = [compute_p99(sum((counts[second] for second in seconds), Counter())) for counts in latencies]
    failed_count = sum(entry["errors"] for entry in report["timeline"] if entry["second"] in seconds)
    return f"p99 {'/'.join(map(str, p99s))}, failed {failed_count}"


def print_moves(report: Report, data_directory: Path) -> None:
    """Prints each move that the controller has logged during the load, with the latencies of its seconds."""
    load_time = datetime.fromisoformat(report["start_time"]).timestamp()
    pattern = (
        r'time=(\S+) .*"moved a span".* span="\[\\"(\S+)\\",.* copied_bytes=(\d+) copy=(?:(\d+)m(?!s))?([\d.]+)(m?)s'
    )
    logs = "".join(path.read_text() for path in data_directory.glob("nodes/*/node.log"))
    for end_time, prefix, byte_count, minutes, number, unit_prefix in re.findall(pattern, logs):
        duration = 60 * int(minutes or 0) + float(number) / (1000 if unit_prefix else 1)
        end, megabytes = datetime.fromisoformat(end_time).timestamp() - load_time, int(byte_count) / 1e6
        if end > 0:
            window = format_window(report, range(int(end - duration), int(end) + 1))
            window += "; it outlasted the load" if end > report["measured_seconds"] else ""
            print(
                f"  move    {prefix} {megabytes:.0f} MB in seconds {end - duration:.1f} to {end:.1f}, "
                f"{megabytes / duration:.0f} MB/s; {window}"
            )


def find_slow_seconds(report: Report) -> set[int]:
    """Returns the seconds of the load that have a failed request or miss the SLO."""
    seconds = range(int(report["measured_seconds"]))
    slow_seconds = {entry["second"] for entry in report["timeline"] if entry["errors"]}
    for operation, limit in SLO_MILLISECONDS.items():
        counts = count_latencies(report, operation)
        slow_seconds |= {second for second in seconds if not 0 < compute_p99(counts[second]) <= limit}
    return slow_seconds


def print_fault(report: Report) -> None:
    """Prints the longest read and write while the node is absent, and each later second that misses the SLO."""
    entries = [entry for entry in report["timeline"] if FAULT_SECOND <= entry["second"] < RETURN_SECOND]
    read, write = (max(row["max_ms"] for row in entries if row["operation"] == name) for name in ("read", "write"))
    absent, returned = range(FAULT_SECOND + 1, RETURN_SECOND), range(RETURN_SECOND, int(report["measured_seconds"]))
    print(f"  fault   longest read {read:.0f}, write {write:.0f}")
    for name, seconds in (("absent", absent), ("back", returned)):
        slow_seconds = sorted(find_slow_seconds(report).intersection(seconds))
        print(f"  {name:7} {format_window(report, seconds)}; seconds outside the SLO {slow_seconds}")


def print_cold_start(report: Report) -> None:
    """Prints times from the start of the nodes. "Within the SLO" needs 3 consecutive seconds."""
    seconds = range(int(report["measured_seconds"]))
    failed_seconds = {entry["second"] for entry in report["timeline"] if entry["errors"]}
    slow_seconds = find_slow_seconds(report)
    recovery = next((first for first in seconds[:-2] if slow_seconds.isdisjoint(range(first, first + 3))), None)
    failures = (
        f"the last failure after {START_LEAD_SECONDS + max(failed_seconds) + 1} s" if failed_seconds else "no failure"
    )
    within_slo = "never" if recovery is None else f"after {START_LEAD_SECONDS + recovery} s"
    window = format_window(report, seconds[5 - START_LEAD_SECONDS :])
    print(f"  start   {failures}; within the SLO {within_slo}; from 5 s on, {window}")


def evict_files(directory: Path) -> None:
    """Removes the files in directory from the page cache."""
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Cluster:
    """The commands that act on one `kshard dev` cluster."""

    def __init__(self, options: argparse.Namespace, data_directory: Path) -> None:
        self.options, self.data_directory = options, data_directory
        self.endpoints = ",".join(f"127.0.0.1:{options.port + index}" for index in range(options.gateways))
        self.generator = ["taskset", "-c", options.generator_cpus, options.generator]
        self.restarted_nodes: list[subprocess.Popen[bytes]] = []
        self.dataset_flags = ["--objects", str(options.objects), "--pod-fraction", str(options.pod_fraction)]

    def run_admin_command(self, *arguments: str) -> str:
        return subprocess.check_output([self.options.server, *arguments, "--endpoints", self.endpoints], text=True)

    def start_nodes(self) -> None:
        options = self.options
        command = ["taskset", "-c", options.server_cpus, options.server, "dev", "--data-dir", str(self.data_directory)]
        command += ["--listen", f"127.0.0.1:{options.port}", "--shards", str(options.shards)]
        command += ["--storage-nodes", str(options.storage_nodes), "--gateways", str(options.gateways)]
        self.process = subprocess.Popen(command + options.server_flags, stdout=subprocess.DEVNULL)

    def stop_nodes(self) -> None:
        for process in (self.process, *self.restarted_nodes):
            process.terminate()
            process.wait()

    @contextlib.contextmanager
    def run_nodes(self) -> Iterator[None]:
        self.start_nodes()
        try:
            self.run_admin_command("status", "--wait-until-safe", "2m")
            yield
        finally:
            self.stop_nodes()

    def restart_nodes(self, load_time: float) -> None:
        """Restarts all nodes with none of their files in the page cache. A sleep fails if its end has passed."""
        time.sleep(load_time - STOP_LEAD_SECONDS - time.time())
        self.stop_nodes()
        evict_files(self.data_directory)
        touch_memory(self.options.objects * TOUCHED_BYTES_PER_OBJECT // 2)  # The host may have taken it back.
        time.sleep(load_time - START_LEAD_SECONDS - time.time())
        self.start_nodes()

    def move_busy_types(self, status: Report) -> None:
        """Moves events and then leases, each to an empty shard that has no node in common with its source."""
        time.sleep(MOVE_START_SECOND)
        nodes = {shard["id"]: set(shard["replicas"]) for shard in status["shards"]}
        empty_shards = sorted(nodes.keys() - {span["shard"] for span in status["spans"]})
        for name in ("events", "leases"):
            source = next(row["shards"][0] for row in status["types"] if row["name"] == name)
            destination = min((len(nodes[shard] & nodes[source]), shard) for shard in empty_shards)[1]
            empty_shards.remove(destination)
            self.run_admin_command("move", name, "--to", str(destination))

    def interrupt_leader(self, scenario: str, load_time: float) -> None:
        """Kills or pauses the node that leads the pods, early enough in FAULT_SECOND for a failover within it."""
        time.sleep(load_time + FAULT_SECOND - 2 - time.time())
        status = json.loads(self.run_admin_command("status", "--output", "json"))
        shard_id = next(row["shards"][0] for row in status["types"] if row["name"] == "pods")
        leader = next(shard["leader"] for shard in status["shards"] if shard["id"] == shard_id)
        node = next(node for node in status["nodes"] if node["id"] == leader)
        time.sleep(load_time + FAULT_SECOND + 0.3 - time.time())
        os.kill(node["pid"], signal.SIGKILL if scenario == "kill" else signal.SIGSTOP)
        time.sleep(RETURN_SECOND - FAULT_SECOND)
        if scenario == "pause":
            os.kill(node["pid"], signal.SIGCONT)
            return
        with Path(node["data_dir"]).with_name("node.log").open("a") as log:
            command = ["taskset", "-c", self.options.server_cpus, *node["command"]]
            self.restarted_nodes.append(subprocess.Popen(command, stdout=log, stderr=log))

    def split_pods(self) -> None:
        description = subprocess.check_output([*self.generator, "describe", "pods", *self.dataset_flags], text=True)
        sizes = [(row.split()[0], int(row.split()[1])) for row in description.splitlines()[1:]]
        shard_size, position = sum(size for _, size in sizes) / self.options.pod_shards, 0
        boundaries: list[str] = []
        for namespace, size in sizes:
            if position >= (len(boundaries) + 1) * shard_size:
                boundaries.append(namespace)
            position += size
        self.run_admin_command("split", "/registry/pods", "--at", ",".join(boundaries))

    def fill_store(self) -> None:
        if self.options.pod_shards > 1:
            self.split_pods()
        command = [*self.generator, "load", *self.dataset_flags, "--concurrency", "2048", "--endpoints", self.endpoints]
        subprocess.run(command, check=True, stdout=sys.stderr)

    def run_scenario(self, scenario: str, report_directory: Path) -> int:
        options = self.options
        duration = options.storm_timeout if "--storm-at" in SCENARIO_FLAGS[scenario] else options.duration
        command = [*self.generator, "run", *self.dataset_flags, "--endpoints", self.endpoints, "--api-servers", "20"]
        command += ["--read-rate", str(150_000 * options.rate_scale), "--write-rate", str(25_000 * options.rate_scale)]
        command += ["--keys-only-snapshots", "--strict-revisions", "--warmup", "0s", "--duration", f"{duration}s"]
        command += ["--output", "json", *SCENARIO_FLAGS[scenario], *options.run_flags]
        command += ["--start-delay", f"{options.start_delay}s"] if scenario == "cold-start" else []
        status = json.loads(self.run_admin_command("status", "--output", "json"))
        report_path, log_path = report_directory / f"{scenario}.json", report_directory / f"{scenario}.log"
        variables = {"ENDPOINTS": self.endpoints, "DATA_DIRECTORY": str(self.data_directory), "SCENARIO": scenario}
        samples, companion, action, has_load_started = [], None, None, False
        with report_path.open("w") as output, log_path.open("w") as log, contextlib.ExitStack() as cleanup:
            # The history stays in memory, because on the cluster's disk it would delay each fsync.
            process = subprocess.Popen(command, stdout=output, stderr=log, env=os.environ | {"TMPDIR": "/dev/shm"})
            executor = cleanup.enter_context(ThreadPoolExecutor())
            cleanup.callback(process.kill)
            if scenario == "cold-start":
                action = executor.submit(self.restart_nodes, time.time() + options.start_delay)
            while process.poll() is None:
                samples.append(take_cpu_sample(parse_cpu_list(options.server_cpus), status["nodes"]))
                if not has_load_started and (has_load_started := "starting the load" in log_path.read_text()):
                    if options.during:
                        companion = subprocess.Popen(options.during, shell=True, env=os.environ | variables)
                    if scenario == "move":
                        action = executor.submit(self.move_busy_types, status)
                    if scenario in ("kill", "pause"):
                        action = executor.submit(self.interrupt_leader, scenario, log_path.stat().st_mtime)
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        if action:
            action.result()
        if companion:
            companion.wait()
        if process.returncode != 0:
            print(log_path.read_text()[-600:], file=sys.stderr)
        if report := report_path.read_text():
            print_summary(scenario, json.loads(report), samples)
            print_moves(json.loads(report), self.data_directory)
            if scenario == "cold-start":
                print_cold_start(json.loads(report))
            if scenario in ("kill", "pause"):
                print_fault(json.loads(report))
        return process.returncode


def main() -> int:
    options = parse_arguments()
    touch_memory(options.objects * TOUCHED_BYTES_PER_OBJECT)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The exception stops the child processes.
    with tempfile.TemporaryDirectory(prefix="kshard-measure-") as temporary_directory:
        data_directory = options.data_dir or Path(temporary_directory, "data")
        report_directory = options.report_dir or Path(temporary_directory)
        report_directory.mkdir(parents=True, exist_ok=True)
        needs_fill = not data_directory.exists()
        cluster = Cluster(options, data_directory)
        with cluster.run_nodes():
            if needs_fill:
                cluster.fill_store()
            statuses = [cluster.run_scenario(scenario, report_directory) for scenario in options.scenarios]
    return next((status for status in statuses if status != 0), 0)


if __name__ == "__main__":
    sys.exit(main())
