#!/usr/bin/env python3
"""Measures the CPU time that the storage nodes of a `kshard dev` cluster spend on one replayed event.

After the reference load, etcdctl replays the load's changes of pods several times, with their previous values. The time
of the same nodes at rest is subtracted. The exit status is 1 if the load fails or the replays differ.
"""

import argparse
import hashlib
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from measure_load import Cluster

PREFIX = "/registry/pods/"
LAST_KEY = PREFIX + "default/end-of-replay"
# The compactions that follow the load end within this time.
SETTLE_SECONDS = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--server", default="bin/kshard", help="kshard binary")
    add("--generator", default="bin/kshard-bench", help="kshard-bench binary")
    add("--etcdctl", default=".tools/bin/etcdctl", help="etcdctl binary")
    add("--server-cpus", default="0-15", help="CPU list of the cluster")
    add("--generator-cpus", default="16-31", help="CPU list of the generator")
    add("--objects", type=int, default=1_000_000, help="number of objects")
    add("--rate-scale", type=float, default=1, help="factor on 150,000 reads/s and 25,000 writes/s")
    add("--duration", type=int, default=20, help="seconds of the load")
    add("--replays", type=int, default=3, help="number of replays")
    add("--server-flags", type=shlex.split, default=[], help="further flags of `kshard dev`, as --server-flags='...'")
    parser.set_defaults(shards=12, storage_nodes=6, gateways=4, port=23790, pod_fraction=1 / 3, pod_shards=1)
    parser.set_defaults(breakdown=False, run_flags=[], during=None)
    return parser.parse_args()


def read_cpu_seconds(process_ids: list[int]) -> float:
    rows = [Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split() for process_id in process_ids]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def write_last_key(etcdctl: list[str]) -> int:
    """Writes LAST_KEY, and returns the write's revision."""
    return int(json.loads(subprocess.check_output([*etcdctl, "put", LAST_KEY, ""]))["header"]["revision"])


def replay_events(etcdctl: list[str], first_revision: int, last_revision: int) -> tuple[int, str]:
    """Returns the number of events from first_revision to last_revision, and a digest of them."""
    event_count, digest = 0, hashlib.sha256()
    command = [*etcdctl, "watch", "--prefix", PREFIX, "--prev-kv", "--rev", str(first_revision)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        for line in process.stdout or ():
            for event in json.loads(line)["Events"]:
                event_count += 1
                digest.update(json.dumps(event).encode())
                if event["kv"]["mod_revision"] == last_revision:
                    process.terminate()
                    return event_count, digest.hexdigest()
    raise RuntimeError(f"the watch ended after {event_count} events, before revision {last_revision}")


def measure_replays(cluster: Cluster, report_directory: Path) -> int:
    options = cluster.options
    etcdctl = ["taskset", "-c", options.generator_cpus, options.etcdctl, "--endpoints", cluster.endpoints, "-w", "json"]
    first_revision = write_last_key(etcdctl) + 1
    subprocess.run([*etcdctl, "del", LAST_KEY], check=True, stdout=subprocess.DEVNULL)
    if cluster.run_scenario("steady", "steady", report_directory) != 0:
        return 1
    last_revision = write_last_key(etcdctl)
    nodes = json.loads(cluster.run_admin_command("status", "--output", "json"))["nodes"]
    process_ids = [node["pid"] for node in nodes if "storage" in node["roles"]]
    time.sleep(SETTLE_SECONDS)

    results = set()
    for _ in range(options.replays):
        start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(process_ids)
        event_count, digest = replay_events(etcdctl, first_revision, last_revision)
        duration, end_cpu_seconds = time.monotonic() - start_time, read_cpu_seconds(process_ids)
        time.sleep(duration)
        replay_seconds, idle_seconds = (
            end_cpu_seconds - start_cpu_seconds,
            read_cpu_seconds(process_ids) - end_cpu_seconds,
        )
        print(
            f"{event_count} events in {duration:.1f} s: {replay_seconds:.2f} CPU-seconds, {idle_seconds:.2f} at rest, "
            f"{(replay_seconds - idle_seconds) / event_count * 1e6:.1f} µs per event"
        )
        results.add(digest)
    return int(len(results) != 1)


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The exception stops the child processes.
    with tempfile.TemporaryDirectory(prefix="kshard-measure-") as temporary_directory:
        cluster = Cluster(parse_arguments(), Path(temporary_directory, "data"))
        with cluster.run_nodes():
            cluster.fill_store()
            return measure_replays(cluster, Path(temporary_directory))


if __name__ == "__main__":
    sys.exit(main())
