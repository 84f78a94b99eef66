#!/usr/bin/env python3
"""BK8 to BK10, P1 and UP2: interrupts, aborts and repeats restores beside a client, power losses and changes of release.

Arguments: SEED, DURATION in seconds, and optionally mixed, which gives each starting node either release.
"""

import json
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from restore_steps import delete_all_keys, put_value, read_digest, start_cluster
from routed_cluster import get_host

IS_MIXED, PROGRAMS, CLIENT_KEY = sys.argv[-1] == "mixed", ("kshard", "kshard-v0.4.0"), "/registry/leases/a/client"
random.seed(int(sys.argv[1]))
cluster = start_cluster("c,c,c,s,s,s,g,g", "shards: 3", PROGRAMS[IS_MIXED], has_disks=True)


def start_nodes(*nodes: int) -> None:
    for node in nodes:
        cluster.programs[node] = random.choice(PROGRAMS) if IS_MIXED else PROGRAMS[0]
        if cluster.programs[node] != PROGRAMS[0]:
            shutil.rmtree(f"shm/{node}", ignore_errors=True)
    cluster.start_nodes(*nodes)


def inject_fault() -> str:
    fault, node = random.choice(["none", "kill", "pause", "power", "all"]), random.choice(list(cluster.roles))
    time.sleep(random.random() * 0.4)
    if fault == "pause":
        cluster.signal_nodes(signal.SIGSTOP, node)
        time.sleep(random.random() * 5)
        cluster.signal_nodes(signal.SIGCONT, node)
    elif fault != "none":
        nodes = list(cluster.roles) if fault == "all" else [node]
        (cluster.stop_nodes if fault == "kill" else cluster.cut_power)(*nodes)
        time.sleep(random.random() * 2)
        start_nodes(*nodes)
    return f"{fault} {node}"


def run_commands(index: int) -> tuple[bool, str]:
    """Returns whether the restore of index succeeded after an interrupted one of the other file, and its last line."""
    command = [random.choice(PROGRAMS), "restore", f"{1 - index}.backup", f"--endpoints={get_host(7)}:2379"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        time.sleep(random.random() * 0.25)
        process.kill()
    if random.random() < 0.4:
        cluster.run_client(f"{random.choice(PROGRAMS)} restore --abort", 60)
    result = cluster.run_kshard(f"restore {index}.backup", 60)
    return result.returncode == 0, (result.stdout or result.stderr).strip()[-110:]


def put_client_key() -> bool:
    time.sleep(random.random() * 0.25)
    return random.random() < 0.4 and cluster.run_client(f"etcdctl put {CLIENT_KEY} value", 5).returncode == 0


def read_counts() -> set[int]:
    """Returns the numbers of restored keys that a series of lists has seen."""
    outputs = [cluster.run_client("etcdctl get / --prefix --keys-only -w json", 1).stdout for _ in range(12)]
    return {len(json.loads(output).get("kvs", [])) for output in outputs if output}


digests = []
for backup_index in range(2):
    for resource in ("pods", "events", "leases"):
        for number in range(12):
            put_value(cluster, f"/registry/{resource}/{chr(97 + number)}/object", str(backup_index) * 750000)
    cluster.run_kshard(f"backup {backup_index}.backup").check_returncode()
    digests.append(read_digest(cluster)[0])
    delete_all_keys(cluster)
digests.append(read_digest(cluster)[0])

failure_count, revision, deadline = 0, 0, time.monotonic() + int(sys.argv[2])
while time.monotonic() < deadline:
    backup_index = random.randrange(2)
    with ThreadPoolExecutor() as executor:
        commands, injection = executor.submit(run_commands, backup_index), executor.submit(inject_fault)
        put, counts = executor.submit(put_client_key), executor.submit(read_counts)
    print(injection.result(), commands.result(), put.result(), counts.result())
    if not commands.result()[0]:
        cluster.run_kshard("restore --abort", 60)
    failures = [] if cluster.wait_until_safe(40) else [cluster.run_kshard("status").stdout]
    if cluster.run_client(f"etcdctl del {CLIENT_KEY}").stdout.strip() == "0" and put.result():
        failures.append("an acknowledged put is lost")
    digest, next_revision = read_digest(cluster)
    if digest not in ([digests[backup_index]] if commands.result()[0] else digests) or next_revision < revision:
        failures.append(f"digest {digest} at revision {next_revision}, after revision {revision}")
    if counts.result() - {0, 1, 36, 37}:
        failures.append("a list has seen a part of a restore")
    failures += [f"node {node} exited" for node, process in cluster.processes.items() if process.poll() is not None]
    if failures:
        failure_count += 1
        print("FAILURE:", *failures)
    revision = next_revision
    delete_all_keys(cluster)
sys.exit(failure_count > 0)
