#!/usr/bin/env python3
"""UP1, BK1, BK4, BK5 and UN1: runs backups and undos under kshard-bench, during an upgrade, a return and another upgrade.

Arguments: SEED, and the layout, sample or combined. Some backups are then restored by either release, and compared.
FAULTS=1 pauses and then kills each node instead of sending SIGTERM. FORMAT=3 starts in that format version.
"""

import datetime
import os
import random
import re
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from operator_harness import SAMPLE_ROLES, EtcdClient, report_result, run_command, start_process, wait_until
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

PROGRAMS, UNDO_PREFIX = ("kshard", OLD_PROGRAM), "/outside/shop/"
random.seed(int(sys.argv[1]))
roles = SAMPLE_ROLES if sys.argv[2] == "sample" else dict.fromkeys((1, 2, 3), "coordinator, storage, gateway")
cluster = UpgradeCluster(roles, shard_count=4)
stop_event = threading.Event()
failures: list[str] = []
start_times_by_revision: dict[int, float] = {}
digests_by_path: dict[str, int] = {}


def read_digest(client: EtcdClient, revision: int) -> int:
    """Covers the keys without a lease."""
    response: Any = wait_until(lambda: client.run_etcdctl("get", "/", "--prefix", f"--rev={revision}"), "a list")
    return hash(str([pair for pair in response["kvs"] if "lease" not in pair]))


def run_tool(program: str, *arguments: object) -> str:
    """Returns an empty string after a failure."""
    endpoints = ",".join(random.sample(cluster.endpoints.split(","), 3))
    result = run_command(program, *arguments, "--endpoints", endpoints, is_quiet=True)
    if result.returncode == 0:
        return result.stdout
    print(time.strftime("%T"), program, arguments, result.stdout[-600:])
    if "a creation without a reply" not in result.stdout:  # docs/undo.md allows that before format version 5.
        failures.append(f"{program} {arguments[0]}")
    return ""


def write_timestamps() -> None:
    while not stop_event.wait(0.05):
        start_time = time.time()
        start_times_by_revision[cluster.put_key("/outside/time", str(start_time))] = start_time


def take_backups() -> None:
    while not stop_event.wait(1):
        path, past_time = f"{len(digests_by_path)}.backup", time.time() - random.random() * 10
        flags = random.choice([[], [f"--time={datetime.datetime.fromtimestamp(past_time, datetime.UTC).isoformat()}"]])
        acknowledged_revision = max(start_times_by_revision)
        if output := run_tool(random.choice(PROGRAMS), "backup", path, "--skip-unreachable", *flags):
            if "lacks all keys" in output:
                failures.append(output)
            revision = int(re.findall(r"at revision (\d+)", output)[-1])
            last_time = max(value for key, value in list(start_times_by_revision.items()) if key <= revision)
            if last_time > past_time if flags else revision < acknowledged_revision:
                failures.append(f"backup {flags} has revision {revision}")
            digests_by_path[path] = read_digest(cluster, revision)


def undo_deletions() -> None:
    expected, undo_count = cluster.read_values(UNDO_PREFIX), 0
    while not stop_event.is_set():
        wait_until(lambda: cluster.run_etcdctl("del", f"{UNDO_PREFIX}1", "--prefix"), "the range delete")
        cluster.put_key(f"{UNDO_PREFIX}2", "changed")
        run_tool("kshard", "move", UNDO_PREFIX, "--to", random.randint(1, 4), "--no-wait")
        flags = [f"--prefix={UNDO_PREFIX}", "--overwrite", "--controller-manager-stopped"]
        if run_tool("kshard", "restore", "initial.backup", *flags):
            undo_count += 1
            if wait_until(lambda: cluster.read_values(UNDO_PREFIX), "the restored keys") != expected:
                failures.append("an undo has left other values")
    print(f"{undo_count} undos")


if os.environ.get("FORMAT") == "3":
    cluster.start_program("kshard-v0.3.0", *roles)
    cluster.wait_until_ready()
    cluster.kill_nodes(*roles)
cluster.start_program(OLD_PROGRAM, *roles)
cluster.wait_until_ready()
bench_flags = ["--objects=4000", "--value-size=500", f"--endpoints={cluster.endpoints}"]
run_command("kshard-bench", "load", *bench_flags, is_quiet=True).check_returncode()
for index in range(150):
    cluster.put_key(f"{UNDO_PREFIX}{index}", str(index))
run_tool(OLD_PROGRAM, "backup", "initial.backup")
bench_flags += ["--read-rate=600", "--write-rate=400", "--watches=200", "--duration=10m", "--strict-revisions"]
bench = start_process(["kshard-bench", "run", *bench_flags], cluster.directory / "bench.log")
with ThreadPoolExecutor() as executor:
    try:
        futures = [executor.submit(write_timestamps), executor.submit(undo_deletions)]
        time.sleep(25)
        futures.append(executor.submit(take_backups))
        for program in ("kshard", OLD_PROGRAM, "kshard"):
            for node in roles:
                if os.environ.get("FAULTS"):
                    cluster.processes[node].send_signal(signal.SIGSTOP)
                    time.sleep(random.random() ** 3 * 13)
                    cluster.processes[node].kill()
                print(time.strftime("%T"), f"node {node} exits with status {cluster.stop_node(node)}, for {program}")
                cluster.start_program(program, node)
                run_tool(program, "status", "--wait-until-safe=80s")
                time.sleep(random.random() * 4)
        print("format version", cluster.get_status()["format_version"])
        run_tool("kshard", "finish-upgrade")
        time.sleep(12)
    finally:
        stop_event.set()
for future in futures:
    future.result()
bench.terminate()
if bench.wait(100):
    failures.append(f"kshard-bench exits with status {bench.returncode}")
print((cluster.directory / "bench.log").read_text()[-1800:])
failures += cluster.get_status().get("problems") or []
for path in random.sample(sorted(digests_by_path), 8):
    target = EtcdClient("127.0.0.1:23790")
    command = [random.choice(PROGRAMS), "dev", f"--data-dir={path}.data", f"--listen={target.endpoints}", "--shards=2"]
    server = start_process(command, cluster.directory / "dev.log")
    run_command(
        random.choice(PROGRAMS), "restore", path, "--endpoints", target.endpoints, is_quiet=True
    ).check_returncode()
    if read_digest(target, 0) != digests_by_path[path]:
        failures.append(f"{path} differs from the list at its revision")
    server.terminate()
    server.wait()
report_result(not failures, f"no failure, with {len(digests_by_path)} backups", str(failures))
