#!/usr/bin/env python3
"""Download the results of a run from every machine's monitor, check them together and print them.

With --fill-name, print the duration of a fill. With --idle-seconds, print the machines' latest counters.
"""

import argparse
import json
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from breakdown import find_quantile, format_completion, list_periods, print_storm_completion, print_time_shares
from cluster_file import list_hosts, read_nodes
from monitor import CLIENT_PROGRAMS, DEFAULT_INTERVAL_SECONDS, DEFAULT_PORT, download_file
from recoveries import print_recovery_breakdown
from samples import DOWNLOAD_CONCURRENCY, Machine, Sample, compute_usage, download_samples
from timeline import Report, print_percentiles, print_period, print_timelines

INCOMPLETE_STATUS = 3  # as in kshard-bench


def print_steal_timeline(machines: list[list[Sample]], start: float, end: float, step: int) -> None:
    """Print the cores stolen from all machines, and from the most affected one, for every step seconds."""
    margin = DEFAULT_INTERVAL_SECONDS / 2
    intervals = [
        [
            compute_usage(samples, begin - margin, begin + step + margin).get("rate:cores stolen", 0)
            for samples in machines
        ]
        for begin in range(round(start), round(end), step)
    ]
    print("stolen from all machines:", *(f"{sum(cores):.1f}" for cores in intervals))
    print("stolen from one machine:", *(f"{max(cores):.1f}" for cores in intervals))


def print_cores(usages: list[Sample], roles: list[str]) -> None:
    """Print the cores of all machines together, by role and by client program."""

    def sum_cores(name: str) -> float:
        return sum(usage.get(f"rate:cores {name}", 0) for usage in usages)

    node_cores, client_cores = sum(map(sum_cores, roles)), sum(map(sum_cores, CLIENT_PROGRAMS))
    print(f"cores: {node_cores:.1f} in kshard, {sum_cores('busy') - client_cores:.1f} in everything but the clients")
    print("cores by role:", ", ".join(f"{name} {sum_cores(name):.2f}" for name in (*roles, *CLIENT_PROGRAMS, "stolen")))


def print_usage(arguments: argparse.Namespace, machines: list[Machine], start: float, end: float) -> None:
    """Print the sum, median and maximum of each counter over the machines of each role."""
    usages_by_role: dict[str, list[Sample]] = defaultdict(list)
    usages_by_host = {machine.host: compute_usage(machine.samples, start, end) for machine in machines}
    if arguments.timeline_step:
        print_steal_timeline([machine.samples for machine in machines], start, end, arguments.timeline_step)
    for machine in machines:
        usages_by_role[machine.role] += [usage] if (usage := usages_by_host[machine.host]) else []
    roles = sorted({"+".join(node["roles"]) for node in read_nodes(arguments.cluster_file)})
    print_cores(list(usages_by_host.values()), roles)
    stolen = sorted(((usage.get("rate:cores stolen", 0), host) for host, usage in usages_by_host.items()), reverse=True)
    print("most cores stolen:", ", ".join(f"{host} {cores:.1f}" for cores, host in stolen[:5]))
    for role, usages in usages_by_role.items():
        print(f"{role}, {len(usages)} machines: sum, median, maximum")
        for key in sorted({key for usage in usages for key, value in usage.items() if value and key[:6] != "stage:"}):
            values = [usage.get(key, 0) for usage in usages]
            figures = " ".join(f"{value:.5g}" for value in (sum(values), statistics.median(values), max(values)))
            print(f"  {key.partition(':')[2]}: {figures}")


def format_latencies(latencies: list[Report]) -> str:
    """Describe the percentiles of the median process, and the p99 of the worst."""
    p50, p99, maximum = ([latency[key] for latency in latencies] for key in ("p50_ms", "p99_ms", "max_ms"))
    medians = f"p50 {statistics.median(p50):.1f}, p99 {statistics.median(p99):.1f}"
    return f"{medians} (worst {max(p99):.1f}), max {max(maximum):.0f} ms"


def print_reports(reports: list[Report]) -> None:
    """Print the totals of the processes' reports."""
    print(f"SLO met by {sum(report['slo_met'] for report in reports)} of {len(reports)} processes")
    for name in sorted({name for report in reports for name in report["operations"]}):
        operations = [report["operations"][name] for report in reports if name in report["operations"]]
        rate, error_count = (sum(operation[key] for operation in operations) for key in ("per_second", "errors"))
        print(f"  {name}: {rate:.0f}/s, {error_count} errors, {format_latencies(operations)}")
    print("  scheduling lag:", format_latencies([report["scheduling_lag"] for report in reports]))
    for key, value in reports[0]["watches"].items():
        if key == "recoveries":
            continue
        values = [report["watches"][key] for report in reports]
        if not isinstance(value, dict):
            print(f"  watch {key}: {sum(values):.0f}")
        elif count := sum(latency["count"] for latency in values):
            print(f"  watch {key}: {count}, {format_latencies(values)}")
    errors = sum((Counter(report["errors"] or {}) for report in reports), Counter[str]())
    print("  errors:", dict(errors.most_common(5)))
    print("  incomplete:", [step for report in reports for step in report.get("incomplete", [])][:1])
    print("  full lists:", [result for report in reports for result in report.get("full_lists", [])][:5])


def print_fill(arguments: argparse.Namespace, machines: list[Machine], end: float) -> None:
    """Print when the generators finished a fill that ended at end, and how the machines spent that time."""
    seconds = {
        host: json.loads(download_file(host, arguments.monitor_port, f"{arguments.fill_name}/report-{index}.json", 0))[
            "seconds"
        ]
        for index, host in enumerate(list_hosts(arguments.cluster_file, "gateway"))
    }
    print("fill:", format_completion(list(seconds.values())))
    start = end - max(seconds.values())
    print_time_shares(machines, start, start + find_quantile(list(seconds.values()), 0.9))


def collect_run(arguments: argparse.Namespace) -> int:
    """Wait for every process of the run, and return the exit status of the joint check."""
    directory: Path = arguments.output_directory / f"{arguments.name}-collected"
    directory.mkdir(parents=True, exist_ok=True)
    hosts = list_hosts(arguments.cluster_file, "gateway")

    def download_results(index: int) -> Report:
        for name in (f"report-{index}.json", f"summary-{index}.bin"):
            timeout = arguments.timeout if name.endswith(".json") else 0
            content = download_file(hosts[index], arguments.monitor_port, f"{arguments.name}/{name}", timeout)
            if not content:
                sys.exit(f"process {index} on {hosts[index]} failed; see {arguments.name}/log-{index}.txt there")
            (directory / name).write_bytes(content)
        return dict(json.loads((directory / f"report-{index}.json").read_text()))

    with ThreadPoolExecutor(DOWNLOAD_CONCURRENCY) as executor:
        reports = list(executor.map(download_results, range(len(hosts))))
    starts = [datetime.fromisoformat(report["start_time"]).timestamp() for report in reports]
    print(f"{arguments.name}: started at {min(starts):.0f}, within {max(starts) - min(starts):.1f} s")
    print_reports(reports)
    print_percentiles(reports)
    machines = download_samples(arguments.cluster_file, arguments.monitor_port)
    warmup_seconds, measured_seconds = reports[0]["warmup_seconds"], reports[0]["measured_seconds"]
    start = max(starts) + warmup_seconds
    print_storm_completion(reports)
    print_recovery_breakdown(reports)
    for first, last in list_periods(reports, arguments.period_starts, arguments.list_start, arguments.storm_start):
        print_period(reports, first, last)
        print_time_shares(machines, start + first, start + last)
    if arguments.timeline_step:
        print_timelines(reports, arguments.timeline_step)
    print_usage(arguments, machines, start, min(starts) + warmup_seconds + measured_seconds)
    sys.stdout.flush()
    summaries = [directory / f"summary-{index}.bin" for index in range(len(hosts))]
    flags = [f"--max-history-age={arguments.max_history_age}"] if arguments.max_history_age else []
    status = subprocess.run([arguments.kshard_bench, "check", *flags, *summaries], check=False).returncode
    return status or (INCOMPLETE_STATUS if any(report.get("incomplete") for report in reports) else 0)


def main() -> int:
    """Return the exit status of `kshard-bench check`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--kshard-bench", type=Path, required=True, help="path of the kshard-bench program")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--monitor-port", type=int, default=DEFAULT_PORT)
    parser.add_argument("--timeout", type=float, default=300, help="seconds to wait for a process's report")
    parser.add_argument("--timeline-step", type=int, help="also print latencies and stolen cores per this many seconds")
    parser.add_argument("--max-history-age", help="for `kshard-bench check`, such as 3m; default: as in the run")
    parser.add_argument("--period-starts", type=int, nargs="*", default=[], help="seconds of the measured time")
    parser.add_argument("--list-start", type=int, help="second of the measured time at which the full lists begin")
    parser.add_argument("--storm-start", type=int, help="the same for the storm")
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--name", help="name of the run, as given to run_load.py")
    source.add_argument("--fill-name", help="name of a `load` that has just ended")
    source.add_argument("--idle-seconds", type=float)
    arguments = parser.parse_args()
    if arguments.name:
        return collect_run(arguments)
    machines, end = download_samples(arguments.cluster_file, arguments.monitor_port), time.time()
    if arguments.fill_name:
        print_fill(arguments, machines, end)
    else:
        print_usage(arguments, machines, end - arguments.idle_seconds, end)
    return 0


if __name__ == "__main__":
    sys.exit(main())
