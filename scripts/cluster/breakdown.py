"""Show where the time of each phase goes: when the machines finish, what their cores do, and what requests wait for."""

import math
from collections import defaultdict
from itertools import pairwise

from monitor import CLIENT_PROGRAMS, DEFAULT_INTERVAL_SECONDS
from samples import Machine, Sample, compute_usage
from timeline import Report


def find_quantile(values: list[float], quantile: float) -> float:
    """Return the least of values that is at least as high as that share of them."""
    return sorted(values)[math.ceil(quantile * len(values)) - 1]


def format_completion(seconds: list[float]) -> str:
    """Describe when half, 90% and all of the generators had finished."""
    half, most = (find_quantile(seconds, quantile) for quantile in (0.5, 0.9))
    each = " ".join(f"{value:.0f}" for value in seconds)
    return f"half after {half:.0f} s, 90% after {most:.0f}, the last after {max(seconds):.0f}; by generator {each}"


def list_storm_seconds(reports: list[Report], key: str) -> list[float]:
    """Return each generator's percentile key of the time until a watch was current after the storm."""
    return [report["watches"]["storm_recovery"][key] / 1000 for report in reports]


def print_storm_completion(reports: list[Report]) -> None:
    """Print when the generators had 50%, 90% and all of their watches current, if there was a storm."""
    if any(list_storm_seconds(reports, "count")):
        for name, key in (("half", "p50_ms"), ("90%", "p90_ms"), ("all", "max_ms")):
            print(
                f"storm, generators with {name} of their watches:", format_completion(list_storm_seconds(reports, key))
            )


def list_periods(
    reports: list[Report], start_seconds: list[int], list_start: int | None, storm_start: int | None
) -> list[tuple[int, int]]:
    """Divide the measured seconds at start_seconds, around the full lists, and at the start, 90% and end of a storm."""
    end = math.ceil(reports[0]["measured_seconds"])
    seconds: list[float] = [0, end, *start_seconds]
    if list_start is not None:
        seconds += [list_start, list_start + sum(entry["seconds"] for entry in reports[0].get("full_lists", []))]
    if storm_start is not None:
        seconds += [storm_start, *(storm_start + max(list_storm_seconds(reports, key)) for key in ("p90_ms", "max_ms"))]
    return list(pairwise(sorted({math.ceil(second) for second in seconds if 0 <= second <= end})))


def format_time_shares(role: str, usages: list[Sample]) -> str:
    """Describe how the cores of the machines with role spent their time."""

    def sum_rates(*names: str) -> float:
        return sum(usage.get(f"rate:{name}", 0) for usage in usages for name in names)

    node_cores, kernel_cores = sum_rates(f"cores {role}"), sum_rates(f"kernel cores {role}")
    client_cores = sum_rates(*(f"cores {name}" for name in CLIENT_PROGRAMS))
    cores = {
        "computing": node_cores - kernel_cores,
        "system calls": kernel_cores,
        "clients": client_cores,
        "interrupts and other processes": max(sum_rates("cores busy") - node_cores - client_cores, 0),
        "disk": sum_rates("cores waiting for a disk"),
        "withheld": sum_rates("cores stolen"),
        "idle": sum_rates("cores idle"),
    }
    shares = ", ".join(f"{name} {value / sum(cores.values()):.0%}" for name, value in cores.items())
    queues = ", ".join(
        f"{name} {sum_rates(f'time with a {name}') / len(usages):.0%}"
        for name in ("queue for the cpu", "thread on the disk")
    )
    sent_bytes = [usage.get("rate:peer_sent_bytes", 0) for usage in usages]
    traffic = f"{sum(sent_bytes) / 1e6:.0f} MB/s (most {max(sent_bytes) / 1e6:.0f})"
    return f"{role}, {node_cores:.1f} cores: {shares}; {queues}; {traffic} in {sum_rates('peer_writes'):.0f} writes/s"


def format_stage_means(usages: list[Sample]) -> str:
    """Describe the mean duration of each stage of a request over usages, in milliseconds."""
    totals: Sample = defaultdict(float)
    for usage in usages:
        for key, value in usage.items():
            totals[key] += value
    stages = [key.removeprefix("stage:count:") for key in sorted(totals) if key[:12] == "stage:count:" and totals[key]]
    means = (f"{name} {1000 * totals[f'stage:sum:{name}'] / totals[f'stage:count:{name}']:.1f}" for name in stages)
    return ", ".join(means).replace("_stage", "")


def group_usages(machines: list[Machine], start: float, end: float) -> dict[str, list[Sample]]:
    """Return, for each role, the usage between two times of each machine that has samples there."""
    usages_by_role: dict[str, list[Sample]] = defaultdict(list)
    for machine in machines:
        if usage := compute_usage(machine.samples, start, end):
            usages_by_role[machine.role].append(usage)
    return usages_by_role


def print_time_shares(machines: list[Machine], start: float, end: float) -> None:
    """Print each role's use of its cores between two times, and the mean duration of each stage of a request."""
    margin = DEFAULT_INTERVAL_SECONDS / 2
    usages_by_role = group_usages(machines, start - margin, end + margin)
    for role, usages in usages_by_role.items():
        print(" ", format_time_shares(role, usages))
    print("  mean ms:", format_stage_means([usage for usages in usages_by_role.values() for usage in usages]))
