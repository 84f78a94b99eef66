"""Merge the timelines of several kshard-bench processes, which must have started together."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

Report = dict[str, Any]
Histogram = Counter[int]
MAX_ERROR_SECOND_COUNT = 50
SLO_LIMITS_MS = {"read": 25, "write": 50, "write_to_watcher": 50}


def compute_quantile(histogram: Histogram, quantile: float) -> int:
    """Return a quantile in milliseconds, rounded up, or 0 for an empty histogram."""
    remaining = math.ceil(quantile * histogram.total())
    for latency in sorted(histogram):
        remaining -= histogram[latency]
        if remaining <= 0:
            return latency
    return 0


def list_measured_entries(reports: list[Report], operation: str) -> list[Report]:
    """Return the timeline entries after the warm-up, with seconds counted from its end."""
    return [
        entry | {"second": second}
        for report in reports
        for entry in report["timeline"]
        if entry["operation"] == operation and (second := entry["second"] - math.ceil(report["warmup_seconds"])) >= 0
    ]


def merge_histograms(entries: Iterable[Report], step: int) -> dict[int, Histogram]:
    """Return one histogram for every step seconds."""
    histograms: dict[int, Histogram] = defaultdict(Counter)
    for entry in entries:
        counts = entry.get("latency_counts", {})
        histograms[entry["second"] // step].update({int(latency): count for latency, count in counts.items()})
    return histograms


def print_percentiles(reports: list[Report]) -> None:
    """Print the percentiles over all processes, for the whole window and for its single seconds."""
    for operation, limit in SLO_LIMITS_MS.items():
        histograms = merge_histograms(list_measured_entries(reports, operation), 1)
        if not histograms:
            continue
        total = sum(histograms.values(), Histogram())
        p50, p99, p999 = (compute_quantile(total, quantile) for quantile in (0.5, 0.99, 0.999))
        slow_share = sum(count for latency, count in total.items() if latency > limit) / max(total.total(), 1)
        p99s = [compute_quantile(histograms[second], 0.99) for second in range(round(reports[0]["measured_seconds"]))]
        print(
            f"merged {operation}: p50 {p50}, p99 {p99}, p99.9 {p999} ms, {slow_share:.2%} above {limit} ms;",
            f"median second's p99 {statistics.median(p99s):.0f} ms,",
            f"{sum(0 < value <= limit for value in p99s)} of {len(p99s)} seconds within the SLO",
        )


def print_period(reports: list[Report], start: int, end: int) -> None:
    """Print p50, p99, the highest latency and the errors of the measured seconds from start to before end."""
    results = []
    for operation in SLO_LIMITS_MS:
        selected = [entry for entry in list_measured_entries(reports, operation) if start <= entry["second"] < end]
        histogram = merge_histograms(selected, end)[0]
        latencies = "/".join(str(compute_quantile(histogram, quantile)) for quantile in (0.5, 0.99, 1))
        results.append(f"{operation} {latencies} ({sum(entry['errors'] for entry in selected)} errors)")
    print(f"seconds {start} to {end}, p50/p99/max ms:", ", ".join(results))


def print_timelines(reports: list[Report], step: int) -> None:
    """Print the p99 and the highest latency of each operation and type group for every step seconds."""
    indexes = range(math.ceil(reports[0]["measured_seconds"] / step))
    for operation in SLO_LIMITS_MS:
        entries = list_measured_entries(reports, operation)
        error_counts: Counter[int] = Counter()
        for entry in entries:
            error_counts[entry["second"]] += entry["errors"]
        print(f"{operation} errors by second:", dict(sorted((+error_counts).items())[:MAX_ERROR_SECOND_COUNT]))
        for group in ["all", *sorted({entry["group"] for entry in entries})]:
            selected = [entry for entry in entries if group in ("all", entry["group"])]
            histograms = merge_histograms(selected, step)
            for name, quantile in (("p99", 0.99), ("max", 1)):
                values = (compute_quantile(histograms[index], quantile) for index in indexes)
                print(f"{name} {operation} {group}:", *values)
