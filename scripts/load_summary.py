"""Prints the summary of one scenario of measure_load.py from its JSON report. Latencies are in milliseconds."""

import math
import re
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

from samples import compute_usage
from timeline import SLO_LIMITS_MS, Report, compute_quantile

from load_sampler import Sampler

# In a cold start, the nodes stop and start this many seconds before the load.
STOP_LEAD_SECONDS, START_LEAD_SECONDS = 12, 2
# The node that leads the pods is killed or paused at the first of these seconds of the load, and returns at the second.
FAULT_SECOND, RETURN_SECOND = 12, 22
POINT_OPERATIONS = {"read": "read", "write": "write", "write_to_watcher": "watcher"}


def format_percentiles(latency: Report, digit_count: int = 1) -> str:
    """Describes a latency summary of kshard-bench in seconds."""
    keys = {"p50": "p50_ms", "p90": "p90_ms", "last": "max_ms"}
    return ", ".join(f"{name} {latency[key] / 1e3:.{digit_count}f}" for name, key in keys.items()) + " s"


def format_cores(report: Report, sampler: Sampler) -> str:
    """Describes the busy time of the servers' CPUs, that of each role, and the time withheld from all CPUs."""
    start = datetime.fromisoformat(report["start_time"]).timestamp() + report["warmup_seconds"]
    end = start + report["measured_seconds"]
    cores: defaultdict[str, float] = defaultdict(float)
    for node in sampler.nodes:
        cores[node.role] += compute_usage(node.samples, start, end).get(f"rate:cores {node.role}", 0)
    # Time that the host withholds from a waking CPU counts as both idle and stolen, which makes "busy" too low.
    busy = max(compute_usage(sampler.server_samples, start, end).get("rate:cores busy", 0), sum(cores.values()))
    cores["stolen"] = compute_usage(sampler.machine_samples, start, end).get("rate:cores stolen", 0)
    return f"cores {busy:.1f} (" + ", ".join(f"{name} {value:.1f}" for name, value in sorted(cores.items())) + ")"


def compute_p99(counts: Counter[int]) -> int:
    return compute_quantile(counts, 0.99)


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


def print_recoveries(report: Report, recoveries: list[Report]) -> None:
    """Prints the latencies of the seconds in which watches recovered, and each group of a rolling restart."""
    start, end = min(row["start_second"] for row in recoveries), max(row["current_second"] for row in recoveries)
    seconds, is_late = (
        range(int(start), math.ceil(min(end, report["measured_seconds"]))),
        end > report["measured_seconds"],
    )
    latencies = []
    for operation in ("read", "write"):
        counts_by_second = count_latencies(report, operation)
        counts = sum((counts_by_second[second] for second in seconds), Counter[int]())
        latencies.append(f"{operation} p50 {compute_quantile(counts, 0.5)} p99 {compute_p99(counts)}")
    print(f"  during  seconds {start:.0f} to {end:.0f}{', after the load' * is_late}: {', '.join(latencies)}")
    if len({row["start_second"] for row in recoveries}) > 1:
        for name in ("resumed", "expired"):
            group = report["watches"][f"{name}_recovery"]
            print(f"  {name} {group['count']} watches; {format_percentiles(group)}")


def print_summary(scenario: str, report: Report, sampler: Sampler) -> None:
    operations, storm = report["operations"], report["watches"]["storm_recovery"]
    lags = ", ".join(
        f"{kind} {report[kind + '_lag']['p99_ms']:.2f}/{report[kind + '_lag']['max_ms']:.0f}"
        for kind in ("scheduling", "socket")
    )
    print(f"{scenario}: {report['measured_seconds']:.0f} s, {format_cores(report, sampler)}")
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
    if recoveries := report["watches"].get("recoveries"):
        print_recoveries(report, recoveries)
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
    for operation, limit in SLO_LIMITS_MS.items():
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
