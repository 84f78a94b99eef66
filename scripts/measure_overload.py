#!/usr/bin/env python3
"""Offers a `kshard dev` cluster multiples of its capacity, and checks that it neither collapses nor stays slow.

The nodes of one role are confined to --bottleneck-cpus. The capacity is the rate of successes while the generator keeps
a bounded number of requests open. Each later run surges from a fraction of the capacity to a multiple and back.
The exit status is 1 if a run misses a limit below or has a wrong answer.
"""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().with_name("cluster")))

from timeline import SLO_LIMITS_MS, Report, compute_quantile

from load_summary import compute_p99, count_latencies
from measure_load import Cluster, parse_cpu_list

# The limits of a run.
MIN_GOODPUT_SHARE, MAX_REFUSAL_MS, MAX_RECOVERY_SECONDS = 0.9, 1000, 5
# A gateway waits out a burst, so the limit of refusals applies from this second of the surge on.
BURST_SECONDS = 5
# The load before and after the surge, as a share of the capacity, and its durations.
BASE_SHARE, LEAD_SECONDS, TRAIL_SECONDS = 0.3, 4, 12
CAPACITY_SECONDS, CAPACITY_OPEN_COUNT, CAPACITY_RATE = 10, 4000, 120_000
REQUESTS = ("read", "write")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("bottleneck", choices=("gateway", "storage", "all"), help="role of the confined nodes")
    add("--factors", type=float, nargs="+", default=[2, 4], help="multiples of the capacity to offer")
    add("--duration", type=int, default=60, help="seconds of each surge")
    add("--capacity", type=float, help="requests per second; without it, the capacity is measured")
    add("--write-share", type=float, default=1 / 7, help="share of the requests that are writes")
    add("--server", default="bin/kshard", help="kshard binary")
    add("--generator", default="bin/kshard-bench", help="kshard-bench binary")
    add("--bottleneck-cpus", default="0", help="CPU list of the confined nodes")
    add("--server-cpus", default="1-3", help="CPU list of the other nodes")
    add("--generator-cpus", default="4-6", help="CPU list of the generator")
    add("--report-dir", type=Path, help="directory that receives each run's JSON report")
    add("--objects", type=int, default=100_000, help="number of objects")
    add("--shards", type=int, default=4, help="number of shards")
    add("--storage-nodes", type=int, default=3, help="number of storage nodes")
    add("--gateways", type=int, default=1, help="number of gateways")
    add("--port", type=int, default=23790, help="port of the first gateway")
    add("--server-flags", type=shlex.split, default=[], help="further flags of `kshard dev`, as --server-flags='...'")
    add("--run-flags", type=shlex.split, default=[], help="further flags of `kshard-bench run`")
    add("--timeline", action="store_true", help="print each second of each surge")
    parser.set_defaults(pod_fraction=1 / 3, pod_shards=1, breakdown=False)
    return parser.parse_args()


def confine_nodes(cluster: Cluster) -> None:
    options = cluster.options
    for node in json.loads(cluster.run_admin_command("status", "--output", "json"))["nodes"]:
        if options.bottleneck in ("all", *node["roles"]):
            for thread in Path("/proc", str(node["pid"]), "task").iterdir():
                os.sched_setaffinity(int(thread.name), parse_cpu_list(options.bottleneck_cpus))


def run_load(cluster: Cluster, name: str, rate: float, duration: int, flags: list[str]) -> Report:
    options, write_rate = cluster.options, rate * cluster.options.write_share
    command = [*cluster.generator, "run", *cluster.dataset_flags, "--endpoints", cluster.endpoints]
    command += ["--read-rate", str(rate - write_rate), "--write-rate", str(write_rate)]
    command += ["--api-servers", "8", "--keys-only-snapshots", "--strict-revisions", "--warmup", "0s"]
    command += ["--duration", f"{duration}s", "--output", "json", *flags, *options.run_flags]
    result = subprocess.run(
        command, capture_output=True, text=True, env=os.environ | {"TMPDIR": "/dev/shm"}, check=False
    )
    if not result.stdout:
        sys.exit(f"run {name} has no report: {result.stderr[-600:]}")
    if options.report_dir:
        options.report_dir.mkdir(parents=True, exist_ok=True)
        (options.report_dir / f"{name}.json").write_text(result.stdout)
    report: Report = json.loads(result.stdout)
    return report


def list_entries(report: Report, operations: tuple[str, ...], seconds: range) -> list[Report]:
    return [row for row in report["timeline"] if row["operation"] in operations and row["second"] in seconds]


def compute_rate(report: Report, operations: tuple[str, ...], seconds: range, field: str = "succeeded") -> float:
    return float(sum(row[field] for row in list_entries(report, operations, seconds))) / len(seconds)


def merge_latencies(report: Report, operation: str, seconds: range) -> Counter[int]:
    counts_by_second = count_latencies(report, operation)
    return sum((counts_by_second[second] for second in seconds), Counter[int]())


def get_slowest_failure(report: Report, seconds: range) -> float:
    return float(max((row.get("max_error_ms", 0) for row in list_entries(report, REQUESTS, seconds)), default=0))


def format_seconds(report: Report, seconds: range) -> str:
    """Describes the successes a second and the p50/p99 in milliseconds of each operation, and the failures."""
    parts = []
    for operation in (*REQUESTS, "list", "write_to_watcher"):
        counts = merge_latencies(report, operation, seconds)
        rate = compute_rate(report, (operation,), seconds)
        parts.append(f"{operation.split('_')[-1]} {rate:.0f} in {compute_quantile(counts, 0.5)}/{compute_p99(counts)}")
    failure_rate = compute_rate(report, REQUESTS, seconds, "errors")
    return f"{', '.join(parts)}; failed {failure_rate:.0f} within {get_slowest_failure(report, seconds):.0f} ms"


def find_recovery_seconds(report: Report, surge_end: int) -> int | None:
    """Returns the time to three consecutive seconds within the SLO, or within twice the p99 before the surge."""
    seconds = range(surge_end, surge_end + TRAIL_SECONDS)
    slow_seconds = {row["second"] for row in list_entries(report, REQUESTS, seconds) if row["errors"]}
    for operation, slo in SLO_LIMITS_MS.items():
        limit = max(slo, 2 * compute_p99(merge_latencies(report, operation, range(1, LEAD_SECONDS))))
        counts = count_latencies(report, operation)
        slow_seconds |= {second for second in seconds if not 0 < compute_p99(counts[second]) <= limit}
    return next((first - surge_end for first in seconds[:-2] if slow_seconds.isdisjoint(range(first, first + 3))), None)


def measure_capacity(cluster: Cluster) -> float:
    flags = ["--max-in-flight", str(CAPACITY_OPEN_COUNT)]
    report, seconds = run_load(cluster, "capacity", CAPACITY_RATE, CAPACITY_SECONDS, flags), range(2, CAPACITY_SECONDS)
    capacity = compute_rate(report, REQUESTS, seconds)
    print(f"capacity {capacity:.0f} requests/s: {format_seconds(report, seconds).split(';')[0]}", flush=True)
    return capacity


def check_surge(cluster: Cluster, capacity: float, factor: float) -> bool:
    duration = cluster.options.duration
    surge = range(LEAD_SECONDS, LEAD_SECONDS + duration)
    flags = ["--surge-at", f"{surge.start}s", "--surge-duration", f"{duration}s"]
    flags += ["--surge-factor", str(factor / BASE_SHARE)]
    report = run_load(cluster, f"surge-{factor:g}", BASE_SHARE * capacity, surge.stop + TRAIL_SECONDS, flags)
    share, recovery = compute_rate(report, REQUESTS, surge) / capacity, find_recovery_seconds(report, surge.stop)
    settled = range(surge.start + BURST_SECONDS, surge.stop + TRAIL_SECONDS)
    conditions = {
        "goodput": share >= MIN_GOODPUT_SHARE * min(factor, 1),
        "refusal time": get_slowest_failure(report, settled) <= MAX_REFUSAL_MS,
        "recovery": recovery is not None and recovery <= MAX_RECOVERY_SECONDS,
        "no refusal below the capacity": factor >= 1 or not report["errors"],
        "all requests sent": not any("not sent" in message for message in report["errors"]),
        "no unknown outcome": report["unknown_writes"] == 0,
        "check": report["check"]["violation_count"] == 0 and not report.get("incomplete"),
    }
    missed = [name for name, is_met in conditions.items() if not is_met]
    print(f"{factor:g} times: goodput {share:.0%}, recovery {recovery} s; missed: {', '.join(missed) or 'nothing'}")
    print(f"  surge   {format_seconds(report, surge[BURST_SECONDS:])}")
    for message, count in Counter[str](report["errors"]).most_common(5):
        print(f"  error   {count} times {message}")
    print(f"  generator {report['generator_cores']:.1f} cores, lag p99 {report['scheduling_lag']['p99_ms']:.0f} ms")
    for second in range(surge.stop + TRAIL_SECONDS if cluster.options.timeline else 0):
        print(f"  {second:7} {format_seconds(report, range(second, second + 1))}")
    sys.stdout.flush()
    return not missed


def main() -> int:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The exception stops the child processes.
    with tempfile.TemporaryDirectory(prefix="kshard-overload-") as temporary_directory:
        cluster = Cluster(options, Path(temporary_directory, "data"))
        with cluster.run_nodes():
            cluster.fill_store()
            confine_nodes(cluster)
            capacity = options.capacity or measure_capacity(cluster)
            results = [check_surge(cluster, capacity, factor) for factor in options.factors]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
