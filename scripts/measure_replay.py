#!/usr/bin/env python3
"""Measures the CPU time that the storage nodes of a `kshard dev` cluster spend on one replayed event.

After the reference load, etcdctl replays the load's changes of pods through each gateway, with their previous values.
`perf` samples the nodes, whose other work would hide the replays' share. That share includes reading, verifying and
encoding, but not sending. The exit status is 1 if the load fails or the replays differ.
"""

import argparse
import contextlib
import hashlib
import json
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measure_load import Cluster

PREFIX = "/registry/pods/"
LAST_KEY = PREFIX + "default/end-of-replay"
SAMPLES_PER_SECOND, PROFILER_START_SECONDS = 997, 2
REPLAY_FUNCTIONS = ("mvcc.(*Store).ReadChanges", "wire.(*ChangesReply).Code")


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
    add("--server-flags", type=shlex.split, default=[], help="further flags of `kshard dev`, as --server-flags='...'")
    parser.set_defaults(shards=12, storage_nodes=6, gateways=4, port=23790, pod_fraction=1 / 3, pod_shards=1)
    parser.set_defaults(breakdown=False, run_flags=[], during=None)
    return parser.parse_args()


def count_replay_samples(profile: Path) -> int:
    command = ["perf", "script", "--input", str(profile), "--fields", "ip,sym", "--no-inline"]
    stacks = subprocess.check_output(command, text=True, errors="replace").split("\n\n")
    return sum(any(name in stack for name in REPLAY_FUNCTIONS) for stack in stacks)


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
    etcdctl = ["taskset", "-c", options.generator_cpus, options.etcdctl, "--write-out", "json", "--endpoints"]
    clients = [[*etcdctl, endpoint] for endpoint in cluster.endpoints.split(",")]
    first_revision = write_last_key(clients[0]) + 1
    subprocess.run([*clients[0], "del", LAST_KEY], check=True, stdout=subprocess.DEVNULL)
    if cluster.run_scenario("steady", "steady", report_directory) != 0:
        return 1
    last_revision = write_last_key(clients[0])

    nodes = json.loads(cluster.run_admin_command("status", "--output", "json"))["nodes"]
    process_ids = ",".join(str(node["pid"]) for node in nodes if "storage" in node["roles"])
    profile = report_directory / "replays.perf"
    command = ["perf", "record", "--quiet", "-g", "--event", "cpu-clock", "--freq", str(SAMPLES_PER_SECOND)]
    with (
        subprocess.Popen([*command, "--pid", process_ids, "--output", str(profile)]) as profiler,
        contextlib.ExitStack() as cleanup,
        ThreadPoolExecutor() as executor,
    ):
        cleanup.callback(profiler.terminate)
        time.sleep(PROFILER_START_SECONDS)
        results = list(executor.map(lambda client: replay_events(client, first_revision, last_revision), clients))
    event_count, sample_count = sum(count for count, _ in results), count_replay_samples(profile)
    microseconds = sample_count / SAMPLES_PER_SECOND / event_count * 1e6
    print(f"{len(results)} replays, {event_count} events, {sample_count} samples: {microseconds:.1f} µs per event")
    return int(len(set(results)) != 1)


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The exception stops the child processes.
    with tempfile.TemporaryDirectory(prefix="kshard-measure-") as temporary_directory:
        cluster = Cluster(parse_arguments(), Path(temporary_directory, "data"))
        with cluster.run_nodes():
            cluster.fill_store()
            return measure_replays(cluster, Path(temporary_directory))


if __name__ == "__main__":
    sys.exit(main())
