"""Show when the lists and replays of a storm finish, from the record that kshard-bench keeps of each watch."""

import math
from collections import Counter

from timeline import Report, compute_quantile

LAST_WATCH_COUNT = 5


def list_recoveries(reports: list[Report]) -> list[Report]:
    """Return the recoveries of all generators in the order of completion, with seconds counted after the warm-up."""
    recoveries = [
        row | {key: row[key] - report["warmup_seconds"] for key in row if key.endswith("_second")}
        for report in reports
        for row in report["watches"].get("recoveries", [])
    ]
    return sorted(recoveries, key=lambda row: row["current_second"])


def count_by_time(recoveries: list[Report], key: str, *, by_objects: bool = False) -> Counter[int]:
    """Return the number of recoveries, or of their listed objects, for each millisecond of the field key."""
    counts: Counter[int] = Counter()
    for row in recoveries:
        if key in row:
            counts[round(row[key] * 1000)] += row["list"]["objects"] if by_objects else 1
    return counts


def list_storm_boundaries(reports: list[Report]) -> list[int]:
    """Return the seconds of a storm's start, of the end of 90% of its listed objects and of all, and of its end."""
    if not (recoveries := list_recoveries(reports)):
        return []
    start = min(row["start_second"] for row in recoveries)
    listed_counts = count_by_time(recoveries, "listed_second", by_objects=True)
    ends = [*(compute_quantile(listed_counts, share) / 1000 for share in (0.9, 1)), recoveries[-1]["current_second"]]
    return [math.floor(start), *(math.ceil(end) for end in ends if end > start)]


def format_recovery(row: Report) -> str:
    """Describe one watch. Its wait is all that precedes the replay, except the last complete list."""
    listing = row.get("list", {"objects": 0, "seconds": 0, "first_page_ms": 0})
    wait_seconds = row["created_second"] - row["start_second"] - listing["seconds"]
    return (
        f"{row['type']} ({row['scope']}): list of {listing['objects']} objects {listing['seconds']:.1f} s "
        f"(first page {listing['first_page_ms'] / 1000:.1f}), wait {wait_seconds:.1f}, "
        f"replay {row['current_second'] - row['created_second']:.1f}"
    )


def print_recovery_breakdown(reports: list[Report]) -> None:
    """Print when half, 90% and all of a storm's lists and watches had finished, and which watches were last."""
    if not (recoveries := list_recoveries(reports)):
        return
    start = min(row["start_second"] for row in recoveries)
    wide = [row for row in recoveries if row["scope"] == "type"]
    print(f"storm from second {start:.0f}; seconds until half, 90% and the last had finished:")
    for name, counts in {
        "lists": count_by_time(recoveries, "listed_second"),
        "lists of a whole type": count_by_time(wide, "listed_second"),
        "objects, at the end of their list": count_by_time(recoveries, "listed_second", by_objects=True),
        "replays": count_by_time(recoveries, "current_second"),
        "replays of a whole type": count_by_time(wide, "current_second"),
    }.items():
        if counts.total():
            seconds = (compute_quantile(counts, share) / 1000 - start for share in (0.5, 0.9, 1))
            print(f"  {counts.total()} {name}:", ", ".join(f"{second:.1f}" for second in seconds))
    for row in recoveries[-LAST_WATCH_COUNT:]:
        print(f"  current after {row['current_second'] - start:.1f} s: {format_recovery(row)}")
