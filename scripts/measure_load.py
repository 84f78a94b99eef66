#!/usr/bin/env python3
"""Runs the reference load against `kshard dev` on one machine, and prints a summary of each scenario.

It starts the cluster, fills it unless the data directory exists, and runs the scenarios in order. The second run of a
scenario is named NAME-2. The exit status is that of the first kshard-bench run that fails.
docs/performance.md has the results.
"""

import argparse
import contextlib
import json
import mmap
import multiprocessing
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Barrier
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().with_name("cluster")))

from timeline import Report

from load_breakdown import print_fill_breakdown, print_load_breakdown
from load_sampler import Sampler, read_metrics_addresses
from load_summary import (
    FAULT_SECOND,
    RETURN_SECOND,
    START_LEAD_SECONDS,
    STOP_LEAD_SECONDS,
    print_cold_start,
    print_fault,
    print_moves,
    print_summary,
)

SCENARIO_FLAGS = {
    "steady": [],
    "storm": ["--storm-at", "10s", "--page-size", "500", "--end-after-storm"],
    "storm-stream": ["--storm-at", "10s", "--stream-relists", "--list-timeout", "5m", "--end-after-storm"],
    "rolling-restart": ["--storm-at", "10s", "--rolling-restart-interval", "1s", "--end-after-storm"],
    "list": ["--list-type", "pods", "--list-page-size", "5000"],
    "move": [],
    "cold-start": [],
    "kill": [],
    "pause": [],
}
# The min_retention during a rolling restart, whose only Compact call would otherwise take effect after 30 minutes.
ROLLING_RESTART_RETENTION = "5s"
# The move of events starts at this second of the load, and that of leases after it.
MOVE_START_SECOND = 10
# The memory that the nodes, their files and the generator use for each object of the dataset.
TOUCHED_BYTES_PER_OBJECT = 20_000
POLL_INTERVAL_SECONDS = 0.25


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
    add("--breakdown", action="store_true", help="print where the time of each phase goes, before each summary")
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

    @contextlib.contextmanager
    def shorten_retention(self) -> Iterator[None]:
        previous = json.loads(self.run_admin_command("settings", "--output", "json"))["min_retention"]
        self.run_admin_command("settings", "--min-retention", ROLLING_RESTART_RETENTION)
        try:
            yield
        finally:
            self.run_admin_command("settings", "--min-retention", previous)

    def create_sampler(self, status: Report) -> Sampler:
        options = self.options
        addresses = read_metrics_addresses(self.data_directory / "cluster.yaml") if options.breakdown else None
        return Sampler(
            status["nodes"], addresses, parse_cpu_list(options.server_cpus), parse_cpu_list(options.generator_cpus)
        )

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
        start = time.time()
        with self.create_sampler(json.loads(self.run_admin_command("status", "--output", "json"))) as sampler:
            report = json.loads(subprocess.check_output([*command, "--output", "json"]))
        print(f"created {report['created']} objects in {report['seconds']:.1f} s", file=sys.stderr)
        if self.options.breakdown:
            print_fill_breakdown(report, sampler, start)

    def run_scenario(self, scenario: str, run_name: str, report_directory: Path) -> int:
        options = self.options
        duration = options.storm_timeout if "--storm-at" in SCENARIO_FLAGS[scenario] else options.duration
        command = [*self.generator, "run", *self.dataset_flags, "--endpoints", self.endpoints, "--api-servers", "20"]
        command += ["--read-rate", str(150_000 * options.rate_scale), "--write-rate", str(25_000 * options.rate_scale)]
        command += ["--keys-only-snapshots", "--strict-revisions", "--warmup", "0s", "--duration", f"{duration}s"]
        command += ["--output", "json", *SCENARIO_FLAGS[scenario], *options.run_flags]
        command += ["--start-delay", f"{options.start_delay}s"] if scenario == "cold-start" else []
        status = json.loads(self.run_admin_command("status", "--output", "json"))
        report_path, log_path = report_directory / f"{run_name}.json", report_directory / f"{run_name}.log"
        variables = {"ENDPOINTS": self.endpoints, "DATA_DIRECTORY": str(self.data_directory), "SCENARIO": run_name}
        companion, action, has_load_started = None, None, False
        with report_path.open("w") as output, log_path.open("w") as log, contextlib.ExitStack() as cleanup:
            if scenario == "rolling-restart":
                cleanup.enter_context(self.shorten_retention())
            sampler = cleanup.enter_context(self.create_sampler(status))
            # The history stays in memory, because on the cluster's disk it would delay each fsync.
            process = subprocess.Popen(command, stdout=output, stderr=log, env=os.environ | {"TMPDIR": "/dev/shm"})
            executor = cleanup.enter_context(ThreadPoolExecutor())
            cleanup.callback(process.kill)
            if scenario == "cold-start":
                action = executor.submit(self.restart_nodes, time.time() + options.start_delay)
            while process.poll() is None:
                if not has_load_started and (has_load_started := "starting the load" in log_path.read_text()):
                    if options.during:
                        companion = subprocess.Popen(options.during, shell=True, env=os.environ | variables)
                    if scenario == "move":
                        action = executor.submit(self.move_busy_types, status)
                    if scenario in ("kill", "pause"):
                        action = executor.submit(self.interrupt_leader, scenario, log_path.stat().st_mtime)
                time.sleep(POLL_INTERVAL_SECONDS)
        if action:
            action.result()
        if companion:
            companion.wait()
        if process.returncode != 0:
            print(log_path.read_text()[-600:], file=sys.stderr)
        if report := json.loads(report_path.read_text() or "{}"):
            if options.breakdown:
                print_load_breakdown(run_name, report, sampler)
            print_summary(run_name, report, sampler)
            print_moves(report, self.data_directory)
            if scenario == "rolling-restart":
                print(f"  setting min_retention was {ROLLING_RESTART_RETENTION} instead of the default")
            if scenario == "cold-start":
                print_cold_start(report)
            if scenario in ("kill", "pause"):
                print_fault(report)
            sys.stdout.flush()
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
            statuses = []
            for index, scenario in enumerate(options.scenarios):
                run_count = options.scenarios[: index + 1].count(scenario)
                run_name = scenario if run_count == 1 else f"{scenario}-{run_count}"
                statuses.append(cluster.run_scenario(scenario, run_name, report_directory))
    return next((status for status in statuses if status != 0), 0)


if __name__ == "__main__":
    sys.exit(main())
