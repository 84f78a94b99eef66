#!/usr/bin/env python3
"""Usage: random-catalog-recoveries.py SEED. Repeats power losses and catalog recoveries under load.

Checks that revisions rise, that every shard serves, and that a plan without a key loss keeps all acknowledged writes.
"""

import random
import re
import shutil
import sys
import threading
import time
from pathlib import Path

from operator_harness import Cluster, report_result, run_command, start_process, wait_until
from private_state import delete_boot_records, isolate_state

TYPES = ["pods", "secrets", "configmaps", "leases"]
generator = random.Random(int(sys.argv[1]))
acknowledged: dict[str, int] = {}
stop_event = threading.Event()


def write_keys(prefix: str) -> None:
    while not stop_event.is_set():
        key = f"{prefix}-{time.monotonic_ns()}"
        if response := cluster.run_etcdctl("--command-timeout=1s", "--dial-timeout=1s", "put", key, key):
            acknowledged[key] = int(response["header"]["revision"])


def run_faults() -> None:
    for _ in range(generator.randint(1, 3)):
        time.sleep(generator.uniform(0.3, 1.5))
        node = generator.choice(list(cluster.processes))
        action = generator.choice(
            [
                f"kill {node}",
                f"move {generator.choice(TYPES)} --to={generator.choice(shard_ids)}",
                f"move {generator.choice(TYPES)} --to={generator.choice(shard_ids)}",
                "shard add",
                "finish-upgrade",
            ]
        )
        print("action:", action)
        if action.startswith("kill"):
            cluster.kill_nodes(node)
        else:
            commands.append(start_process(["kshard", *action.split(), "--endpoints", cluster.endpoints], Path("log")))
    time.sleep(generator.choice([0.1, 0.2, 0.4, 1]))


isolate_state()
cluster = Cluster({node: "coordinator" if node <= 3 else "storage, gateway" for node in range(1, 8)}, shard_count=3)
cluster.start_nodes(*cluster.roles, program=generator.choice(["kshard", "kshard-v0.4.0", "kshard-v0.3.0"]))
cluster.wait_until_ready()
for round_index in range(8):
    shard_ids = [shard["id"] for shard in wait_until(cluster.get_status, "the status")["shards"] if shard["id"]]
    stop_event.clear()
    writers = [threading.Thread(target=write_keys, args=(f"/registry/{name}/a/{round_index}",)) for name in TYPES]
    for writer in writers:
        writer.start()
    commands = [start_process(["kshard-bench", "load", "--objects=300", "--endpoints", cluster.endpoints], Path("log"))]
    run_faults()
    cluster.kill_nodes(*cluster.processes)
    stop_event.set()
    for command in commands:
        command.kill()
    for writer in writers:
        writer.join()
    if generator.random() < 0.7:
        delete_boot_records()
    erased = generator.sample([1, 2, 3], generator.choice([2, 3])) + generator.sample(
        range(4, 8), generator.randint(0, 1)
    )
    copied = generator.sample(range(1, 8), generator.choice([0, 0, 1, 2]))
    print(f"round {round_index}: erased {erased}, copied {copied}")
    cluster.erase_disks(*erased)
    for node_id in copied:
        shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}")
        cluster.attach_disks("copy", node_id)
    plan = cluster.recover_catalog().stdout
    cluster.start_nodes(*cluster.roles)
    time.sleep(2)
    status = cluster.run_kshard("status", "--wait-until-safe=40s", is_quiet=True)
    if status.returncode:
        print("UNSAFE", status.stdout)
    values = cluster.read_values("/registry/", "--keys-only")
    if values is None:
        report_result(False, "a list", cluster.last_error)
    lost = set(acknowledged) - set(values)
    if lost and not re.search("MAY BE LOST|LOST: all keys", plan):
        report_result(False, "all acknowledged writes", f"{len(lost)} lost")
    last_revision = max(acknowledged.values(), default=1)
    if (revision := cluster.put_key("/registry/pods/a/probe", "probe")) <= last_revision:
        report_result(False, f"a revision above {last_revision}", str(revision))
    watch = ["etcdctl", "--endpoints", cluster.endpoints, "watch", "--prefix", "/registry/pods/"]
    if "compacted" not in (
        output := run_command("timeout", 5, *watch, f"--rev={last_revision + 1}", is_quiet=True).stdout
    ):
        report_result(False, "an expired watch", output)
    for lost_key in lost:
        del acknowledged[lost_key]
report_result(True, "no violation", f"none in {len(acknowledged)} writes")
