#!/usr/bin/env python3
"""IM1, IM3 and IM5: imports an etcd under kshard-bench, beside a pending split and faults that last into the cut-over.

It compares the objects and the watch history of both stores, also after moves and a restart. The argument is a seed.
With TARGET=v0.4.0, the cluster is upgraded after the import, during moves.
SHORT_HISTORY=1 makes the import discard history, and compares only the last writes.
"""

import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from typing import Any

from deadline_harness import Migration
from operator_harness import EtcdClient, report_result, run_command, start_process

random.seed(int(sys.argv[1]))
migration = Migration("format-5")
cluster, source = migration.cluster, migration.source
needs_upgrade = cluster.programs[1] != "kshard"
faults = ["kill", "pause", "erase"] + ["election"] * (not needs_upgrade)


def inject_fault() -> None:
    node, fault = random.choice([4, *cluster.roles]), random.choice(faults)
    print(fault, node)
    if fault == "election":
        migration.move_etcd_leader()
    elif fault == "pause":
        cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(random.random() * 14)
        cluster.processes[node].send_signal(signal.SIGCONT)
    else:
        cluster.kill_nodes(node)
        if fault == "erase":
            cluster.erase_disks(node)
        time.sleep(random.random() * 3)
        cluster.start_program("kshard", node)
    time.sleep(12 if fault == "erase" else 2)


def read_history(client: EtcdClient) -> tuple[list[Any], list[Any]]:
    """Returns the events from first_revision through last_revision, and the objects at three revisions."""
    command = ["timeout", "6", "etcdctl", "watch", "/", "--prefix", "--prev-kv", f"--rev={first_revision}", "-w=json"]
    output = subprocess.run([*command, "--endpoints", client.endpoints], capture_output=True, check=False).stdout
    events = [event for line in output.splitlines() for event in json.loads(line)["Events"] or []]
    events.sort(key=lambda event: (event["kv"]["mod_revision"], event["kv"]["key"]))  # etcd keeps the order of a Txn.
    revisions, objects = (first_revision, (first_revision + last_revision) // 2, last_revision), []
    for revision in revisions:
        objects += client.run_etcdctl("get", "/", "--prefix", f"--rev={revision}")["kvs"]
    return [event for event in events if event["kv"]["mod_revision"] <= last_revision], objects


source.run_etcdctl("del", "/registry/namespaces/default")  # kshard-bench refuses the keys of other clients.
bench_flags = ["--objects=3000", "--value-size=200", f"--endpoints={source.endpoints}"]
run_command("kshard-bench", "load", *bench_flags, is_quiet=True).check_returncode()
bench_flags += ["--read-rate=0", "--write-rate=150", "--watches=0", "--duration=10m", "--compact-interval=0"]
bench = start_process(["kshard-bench", "run", *bench_flags], cluster.directory / "bench.log")
cluster.run_kshard("split", random.choice(["pods", "events"]), "--parts=20", "--no-wait", is_quiet=True)
if os.environ.get("SHORT_HISTORY"):
    cluster.run_kshard("settings", "--min-retention=3s", "--max-history-age=5s").check_returncode()
migration.start_import(quiet_seconds=10)
for _ in range(4):
    inject_fault()
cluster.run_kshard("settings", "--min-retention=30m", "--max-history-age=2h", is_quiet=True).check_returncode()
retained_revision = source.put_key("/outside", "value")
time.sleep(3)
if bench.poll() is not None:
    raise RuntimeError((cluster.directory / "bench.log").read_text())
bench.kill()
for index in range(12):
    source.put_key(f"/registry/pods/large/{index}", random.randbytes(400000).hex())
source.run_etcdctl("txn", stdin='\nput /registry/pods/a/b ""\nput /registry/events/a/b c\nput /outside d\n\n\n')
source.run_etcdctl("del", "/registry/k", "/registry/pods/n")
migration.cutover_path.touch()
for _ in range(3):
    inject_fault()
migration.finish_import()
first_revision = int(re.findall(r"copied revision (\d+)", migration.log_path.read_text())[0]) + 1
if os.environ.get("SHORT_HISTORY"):
    first_revision = retained_revision
last_revision = int(re.findall(r"quiet at revision (\d+)", migration.log_path.read_text())[0])
expected, results = read_history(source), [read_history(cluster)]
if needs_upgrade:
    for upgraded_node in cluster.roles:
        cluster.run_kshard("move", "pods", f"--to={upgraded_node % 2 + 1}", "--no-wait", is_quiet=True)
        cluster.upgrade_nodes(upgraded_node)
    cluster.run_kshard("finish-upgrade").check_returncode()
cluster.run_kshard("move", "events", "--to=1", is_quiet=True).check_returncode()
cluster.run_kshard("split", "pods", "--parts=4", is_quiet=True).check_returncode()
cluster.kill_nodes(*cluster.roles)
cluster.start_program("kshard", *cluster.roles)
cluster.wait_until_safe().check_returncode()
results.append(read_history(cluster))
report_result(
    results == [expected, expected],
    f"{len(expected[0])} events and {len(expected[1])} objects",
    str([(len(events), len(objects), (events, objects) == expected) for events, objects in results]),
)
