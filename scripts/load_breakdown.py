"""Prints where the time of a run of measure_load.py goes: when each phase's work ends, and what each role does."""

import math
from datetime import datetime
from itertools import pairwise

from breakdown import format_stage_means, group_usages
from recoveries import list_storm_boundaries, print_recovery_breakdown
from samples import Sample, compute_usage
from timeline import Report, print_period

from load_sampler import Sampler
from load_summary import format_percentiles


def format_role(role: str, usages: list[Sample]) -> str:
    """Describes the nodes of role. Every time is in thread-seconds per second, summed over the nodes."""

    def sum_rates(key: str) -> float:
        return sum(usage.get(key, 0) for usage in usages)

    cores = [usage.get(f"rate:cores {role}", 0) for usage in usages]
    kernel_cores = sum_rates(f"rate:kernel cores {role}")
    return (
        f"{len(usages)} x {role}: user {sum(cores) - kernel_cores:.1f}, kernel {kernel_cores:.1f} "
        f"(busiest node {max(cores):.1f}), waiting for a CPU {sum_rates('rate:queued threads'):.1f}, "
        f"in log syncs {sum_rates('stage:sum:log_sync'):.1f}; MB/s: sent to peers "
        f"{sum_rates('rate:peer_sent_bytes') / 1e6:.0f}, disk reads {sum_rates('rate:disk read bytes') / 1e6:.0f}, "
        f"writes {sum_rates('rate:disk written bytes') / 1e6:.0f}"
    )


def print_roles(sampler: Sampler, start: float, end: float) -> None:
    """Prints the use of the servers' CPUs between two Unix times. The roles share them, and so their idle time."""
    start, end = start - sampler.interval / 2, end + sampler.interval / 2
    if cpus := compute_usage(sampler.server_samples, start, end):
        states = ("busy", "idle", "waiting for a disk", "stolen")
        print("  CPUs:", ", ".join(f"{state} {cpus.get(f'rate:cores {state}', 0):.1f}" for state in states))
    for role, usages in group_usages(sampler.nodes, start, end).items():
        print(" ", format_role(role, usages))
        if means := format_stage_means(usages):
            print("    mean ms:", means)


def print_fill_breakdown(report: Report, sampler: Sampler, start: float) -> None:
    """Prints when the key ranges of a fill that began at the Unix time start were full, and the roles up to 90%."""
    print(f"breakdown of the fill: key ranges {format_percentiles(report['completion'])}")
    print_roles(sampler, start, start + report["completion"]["p90_ms"] / 1e3)


def print_load_breakdown(run_name: str, report: Report, sampler: Sampler) -> None:
    """Prints the completion of the lists and watches, and then each period of the load."""
    print(f"breakdown of {run_name}:")
    if lists := report["operations"].get("list"):
        print(f"{lists['count']} lists of a namespace: {format_percentiles(lists, digit_count=3)}")
    print_recovery_breakdown([report])
    start = datetime.fromisoformat(report["start_time"]).timestamp() + report["warmup_seconds"]
    end = math.ceil(report["measured_seconds"])
    for first, last in pairwise(sorted({0, end, *(min(second, end) for second in list_storm_boundaries([report]))})):
        print_period([report], first, last)
        print_roles(sampler, start + first, start + min(last, report["measured_seconds"]))
