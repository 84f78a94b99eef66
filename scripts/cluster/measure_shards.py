#!/usr/bin/env python3
"""Measures one load on a local cluster whose keys are spread over all shards, and prints its cost by role.

Options that this script does not know go to "kshard-bench run", such as --watches.
"""

import argparse
import collections
import re
import subprocess
import tempfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

FIRST_CLIENT_PORT = 23790
WARMUP_SECONDS = 3
# Each column is the rate of one series of /metrics.
COLUMN_SERIES = {
    "packets": "kshard_peer_writes_total",
    "messages": "kshard_peer_sent_messages_total",
    "batches": "kshard_loop_batches_total",
    "rounds": 'kshard_round_stage_duration_seconds_count{stage="sequencer"}',
    "syncs": "kshard_log_sync_duration_seconds_count",
    "rereads": 'kshard_point_reads_total{path="reread"}',
    "hedges": "kshard_point_read_hedges_total",
    "demands": "kshard_watch_demands_total",
}


@dataclass
class Node:
    role: str
    metrics_address: str
    process_id: int


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--bin-directory", type=Path, default=Path("bin"))
    parser.add_argument("--shards", type=int, required=True)
    parser.add_argument("--storage-nodes", type=int, required=True)
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--rate", type=int, default=64_000, help="operations per second, of which a seventh is writes")
    parser.add_argument("--wide-type", help="split and use only this type, and make every watch cover all of it")
    parser.add_argument("--objects", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--memory-limit", default="1GiB")
    parser.add_argument("--server-cpus", help="CPU list for taskset")
    parser.add_argument("--generator-cpus", help="CPU list for taskset")
    return parser.parse_known_args()


def build_command(program: Path, cpus: str | None, *arguments: object) -> list[str]:
    return [*(["taskset", "-c", cpus] if cpus else []), str(program), *map(str, arguments)]


def list_nodes(data_directory: Path, parent_id: int) -> list[Node]:
    process_ids = {}
    for children in Path(f"/proc/{parent_id}/task").glob("*/children"):
        for child in children.read_text().split():
            arguments = Path(f"/proc/{child}/cmdline").read_text().split("\0")
            process_ids[arguments[arguments.index("--id") + 1]] = int(child)
    pattern = r"id: (\d+).*?roles:[^a-z]*([a-z]+).*?metrics_address: \"?([\d.:]+)"
    entries = re.findall(pattern, (data_directory / "cluster.yaml").read_text(), re.DOTALL)
    return [Node(role, address, process_ids[node_id]) for node_id, role, address in entries]


def read_counters(node: Node) -> dict[str, float]:
    with urllib.request.urlopen(f"http://{node.metrics_address}/metrics", timeout=30) as response:
        series = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line[0] != "#")
    counters = {column: float(series.get(name, 0)) for column, name in COLUMN_SERIES.items()}
    counters |= {"millicores": 0, "wake-ups": 0, "time": time.monotonic()}
    for thread in Path(f"/proc/{node.process_id}/task").iterdir():
        run_nanoseconds, _, timeslice_count = (thread / "schedstat").read_text().split()
        counters["millicores"] += int(run_nanoseconds) / 1e6
        counters["wake-ups"] += int(timeslice_count)
    return counters


def measure_rates(nodes: list[Node], seconds: float) -> dict[str, dict[str, float]]:
    """Returns the sum of each counter's rate over the nodes of each role, and over all nodes."""
    first_samples = [read_counters(node) for node in nodes]
    time.sleep(seconds)
    rates: dict[str, dict[str, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
    for node, first in zip(nodes, first_samples, strict=True):
        last = read_counters(node)
        duration = last.pop("time") - first["time"]
        for column, value in last.items():
            for role in (node.role, "all"):
                rates[role][column] += (value - first[column]) / duration
    return rates


def measure_load(options: argparse.Namespace, bench_arguments: list[str], nodes: list[Node]) -> None:
    def build_bench_command(*arguments: object) -> list[str]:
        program = options.bin_directory / "kshard-bench"
        return build_command(program, options.generator_cpus, *arguments, "--objects", options.objects)

    endpoints = [f"127.0.0.1:{FIRST_CLIENT_PORT + index}" for index in range(options.gateways)]
    all_endpoints = f"--endpoints={','.join(endpoints)}"
    prefix = f"/registry/{options.wide_type}/" if options.wide_type else "/registry/"
    partition_command = build_bench_command("partition", "--parts", 16 * options.shards, "--allow-unsafe-split")
    keys = subprocess.check_output(partition_command, text=True).split()
    keys = [key for key in keys if key.startswith(prefix)]
    keys = [keys[index * (len(keys) + 1) // options.shards - 1] for index in range(1, options.shards)]
    if options.wide_type:
        bench_arguments = [*bench_arguments, "--types", options.wide_type, "--fan-out"]
    split_arguments = ["split", prefix, "--at-key", ",".join(keys), "--allow-unsafe-split", "--endpoints", endpoints[0]]
    subprocess.run([options.bin_directory / "kshard", *split_arguments], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(build_bench_command("load", all_endpoints), check=True, capture_output=True)
    command = build_bench_command(
        *("run", all_endpoints, "--read-rate", options.rate * 6 / 7, "--write-rate", options.rate / 7),
        *("--warmup", f"{WARMUP_SECONDS}s", "--duration", f"{options.seconds}s", "--keys-only-snapshots"),
        *("--strict-revisions", *bench_arguments),
    )
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as generator:
        assert generator.stdout is not None
        next(line for line in generator.stdout if "starting the load" in line)
        time.sleep(WARMUP_SECONDS)
        rates = measure_rates(nodes, options.seconds - 1)
        print("".join(line for line in generator.stdout if re.match("operation|read |write|check", line)), end="")
    for role, columns in sorted(rates.items()):
        print(role, *(f"{column}={rate:.0f}" for column, rate in columns.items() if rate >= 1))
    print(f"{rates['all']['millicores'] * 1000 / options.rate:.0f} CPU-µs per operation, exit {generator.returncode}")


def main() -> None:
    options, bench_arguments = parse_options()
    program, endpoint = options.bin_directory / "kshard", f"127.0.0.1:{FIRST_CLIENT_PORT}"
    with tempfile.TemporaryDirectory() as data_directory:
        command = build_command(
            *(program, options.server_cpus, "dev", "--data-dir", data_directory, "--listen", endpoint),
            *("--shards", options.shards, "--storage-nodes", options.storage_nodes, "--gateways", options.gateways),
            *("--memory-limit", options.memory_limit, "--balancer=false"),
        )
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as cluster:
            try:
                status_command = [program, "status", "--wait-until-safe", "2m", "--endpoints", endpoint]
                subprocess.run(status_command, check=True, stdout=subprocess.DEVNULL)
                measure_load(options, bench_arguments, list_nodes(Path(data_directory), cluster.pid))
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
