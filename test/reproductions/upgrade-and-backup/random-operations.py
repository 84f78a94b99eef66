#!/usr/bin/env python3
"""Runs random operator procedures and faults under load, during and after an upgrade.

Arguments: SEED, LAYOUT (a key of LAYOUTS), DURATION in seconds, and the earlier release's program.
It checks the history of kshard-bench, its own acknowledged puts, and each backup against a list at its revision.
"""

import os
import random
import re
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from operator_harness import Cluster, EtcdClient, report_result, run_command, start_process, wait_until

SEED, LAYOUT, DURATION, OLD_PROGRAM = int(sys.argv[1]), sys.argv[2], int(sys.argv[3]), sys.argv[4]
SETTINGS = os.environ.get("SETTINGS", "move_bytes_per_second: 1048576, dead_node_timeout: 6s")
LAYOUTS = {
    "spares": {**dict.fromkeys((1, 2, 3, 4), "coordinator, storage"), 5: "storage"},
    "sample": {**dict.fromkeys((1, 2, 3), "coordinator"), **dict.fromkeys((4, 5, 6), "storage")},
    "combined": dict.fromkeys((1, 2, 3), "coordinator, storage"),
    "five": dict.fromkeys(range(1, 6), "coordinator, storage"),
}
generator = random.Random(SEED)
cluster = Cluster({**LAYOUTS[LAYOUT], 7: "gateway", 8: "gateway"}, shard_count=3)
programs = dict.fromkeys(cluster.roles, OLD_PROGRAM)
allowed_programs = [OLD_PROGRAM, "kshard"]
failures: list[str] = []
acknowledged_keys: list[str] = []
backups: list[tuple[Path, object]] = []


def log_event(message: str) -> None:
    print(time.strftime("%T"), message)


def record_failure(message: str) -> None:
    failures.append(message[:200])
    log_event(f"FAILURE {message}\n{programs}")


def run_admin(*arguments: object, must_succeed: bool = True) -> str:
    start_time = time.monotonic()
    result = run_command("timeout", 100, "kshard", *arguments, "--endpoints", cluster.endpoints, is_quiet=True)
    log_event(f"{arguments}: exit {result.returncode} after {time.monotonic() - start_time:.1f} s")
    if result.returncode:
        (record_failure if must_succeed else log_event)(f"{arguments}: {result.stdout[-900:]}")
    return "" if result.returncode else result.stdout


def wait_until_safe() -> None:
    run_admin("status", "--wait-until-safe=80s")


def start_node(node: int) -> None:
    if "settings" not in (text := cluster.cluster_file.read_text()):
        cluster.cluster_file.write_text(text + f"settings: {{{SETTINGS}}}\n")
    # The group ID identifies the node's sockets for nft.
    command = ["setpriv", f"--regid={1000 + node}", "--keep-groups", programs[node], "node", "--memory-limit=512MiB"]
    cluster.processes[node] = start_process(command + cluster.get_node_flags(node), cluster.directory / f"{node}.log")


def stop_node(node: int) -> None:
    process = cluster.processes.pop(node)
    process.terminate()
    if process.wait(70) not in (0, -signal.SIGTERM):  # A process that has just started has no handler yet.
        record_failure(f"node {node} exited with {process.returncode} after SIGTERM")


def replace_program(node: int, program: str) -> None:
    log_event(f"node {node}: {programs[node]} to {program}")
    (cluster.kill_nodes if generator.random() < 0.4 else stop_node)(node)
    programs[node] = program
    start_node(node)
    wait_until_safe()


def switch_release() -> None:
    node = generator.choice(list(cluster.roles))
    replace_program(node, allowed_programs[0] if programs[node] == "kshard" else "kshard")


def inject_fault() -> None:
    node, fault = generator.choice(list(cluster.processes)), generator.choice(["kill", "pause", "isolate"])
    time.sleep(generator.random() ** 2)
    log_event(f"{fault} node {node}")
    if fault == "kill":
        cluster.kill_nodes(node)
        time.sleep(generator.random() ** 2 * 12)
        start_node(node)
    elif fault == "pause":
        cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(generator.random() ** 2 * 12)
        cluster.processes[node].send_signal(signal.SIGCONT)
    else:
        for selector in (f"meta skgid {1000 + node} tcp dport 21001-21050", f"tcp dport {21000 + node}"):
            run_command("nft", f"add rule ip faults output {selector} drop", is_quiet=True).check_returncode()
        time.sleep(generator.uniform(1, 12))
        run_command("nft", "flush table ip faults", is_quiet=True).check_returncode()


def run_with_fault(*arguments: object, must_succeed: bool = True) -> str:
    thread = threading.Thread(target=inject_fault)
    thread.start()
    output = run_admin(*arguments, must_succeed=must_succeed)
    thread.join()
    return output


def list_shards() -> list[int]:
    return [shard["id"] for shard in wait_until(cluster.get_status, "the status")["shards"]]


def move_type() -> None:
    resource = generator.choice(["pods", "events", "leases", "secrets"])
    if generator.random() < 0.3:
        run_with_fault("split", "pods", "--parts=2", must_succeed=False)
    elif generator.random() < 0.5:
        run_with_fault("move", resource, "--to", generator.choice(list_shards()))
    else:
        run_admin("move", resource, "--to", generator.choice(list_shards()), "--no-wait")
        switch_release()


def replace_shard() -> None:
    shard = generator.choice(list_shards())
    run_with_fault("shard", "add")
    if run_with_fault("shard", "remove", shard) and (shard in list_shards() or len(list_shards()) != 3):
        record_failure(f"shards after the removal of {shard}: {list_shards()}")


def replace_node() -> None:
    node = generator.choice([node for node, roles in cluster.roles.items() if roles != "gateway"])
    successor = max(programs) + 1
    programs[successor] = generator.choice(allowed_programs)
    log_event(f"node {successor} ({programs[successor]}) replaces node {node} ({cluster.roles[node]})")
    cluster.write_cluster_file({**cluster.roles, successor: cluster.roles[node]})
    start_node(successor)
    wait_until(lambda: any(entry["id"] == successor for entry in cluster.get_status().get("nodes", [])), "the new node")
    if run_with_fault("node", "drain", node, must_succeed=False):
        stop_node(node)
        run_admin("node", "remove", node)
        cluster.write_cluster_file({other: roles for other, roles in cluster.roles.items() if other != node})


def erase_disk() -> None:
    node = generator.choice(list(cluster.roles))
    log_event(f"erase node {node}")
    cluster.kill_nodes(node)
    cluster.erase_disks(node)
    start_node(node)


def copy_disk() -> None:
    if "kshard-v0.3.0" in allowed_programs:  # A known issue: a copy waits for peers of that release.
        return
    node = generator.choice(list(cluster.roles))
    log_event(f"copy node {node}")
    stop_node(node)
    original = cluster.get_data_directory(node).rename(cluster.directory / "original")
    run_command("cp", "-a", original, cluster.get_data_directory(node), is_quiet=True)
    shutil.rmtree(original)
    start_node(node)


def restart_all_machines() -> None:
    log_event("restart all machines")
    cluster.kill_nodes(*cluster.roles)
    for record in Path("/dev/shm").glob("kshard-*"):
        shutil.rmtree(record)
    for node in cluster.roles:
        start_node(node)


def check_node_loss() -> None:
    """Follows a successful --wait-until-safe, so every shard must accept writes without any one node."""
    node = generator.choice([node for node, roles in cluster.roles.items() if roles != "gateway"])
    log_event(f"stop node {node} until all shards accept a write")
    cluster.kill_nodes(node)
    for resource in ("pods", "events", "leases", "secrets"):
        key = f"/registry/{resource}/absent/absent"
        if not any(cluster.run_etcdctl("del", key) for _ in range(3)):
            record_failure(f"no write of {resource} without node {node}: {cluster.get_status().get('problems')}")
            break
    run_admin("balancer", "on")
    start_node(node)
    wait_until_safe()


def change_roles() -> None:
    """Adds a role to a node, or removes one that at least three other nodes have."""
    node = generator.choice([node for node, roles in cluster.roles.items() if roles != "gateway"])
    role = generator.choice(["coordinator", "storage"])
    roles = set(cluster.roles[node].split(", ")) ^ {role}
    holder_count = sum(role in other for other in cluster.roles.values())
    if not roles or (role not in roles and holder_count <= 3):
        return
    if role == "coordinator" and role not in roles and not run_with_fault("node", "drain", node, must_succeed=False):
        return
    log_event(f"node {node} gets the roles {roles}")
    cluster.write_cluster_file({**cluster.roles, node: ", ".join(sorted(roles))})
    replace_program(node, programs[node])
    run_admin("cancel", "--node", node)


def take_backup() -> None:
    path = cluster.directory / f"{len(backups)}.backup"
    if match := re.search(r"revision (\d+)", run_with_fault("backup", path)):
        backups.append((path, list_objects(cluster, f"--rev={match.group(1)}")))


def list_objects(client: EtcdClient, *flags: str) -> list[object]:
    response = wait_until(lambda: client.run_etcdctl("get", "/", "--prefix", *flags), "a list")
    return [pair for pair in response["kvs"] if "lease" not in pair]


def put_keys() -> None:
    while time.monotonic() < deadline:
        key = f"/tester/{time.monotonic_ns()}"
        if cluster.run_etcdctl("put", key, "value"):
            acknowledged_keys.append(key)
        time.sleep(0.3)


def check_nodes() -> None:
    for node, process in list(cluster.processes.items()):
        if process.poll() is not None:
            record_failure(f"node {node} exited: {(cluster.directory / f'{node}.log').read_text()[-1500:]}")
            start_node(node)
    for entry in cluster.get_status().get("nodes", []):
        if entry.get("alarms"):
            record_failure(f"node {entry['id']}: {entry['alarms']}")
        if entry.get("failure_count"):
            cluster.run_kshard("cancel", "--node", entry["id"], is_quiet=True)


run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm").check_returncode()
run_command("nft", "add table ip faults { chain output { type filter hook output priority 0; }; }").check_returncode()
for initial_node in cluster.roles:
    start_node(initial_node)
cluster.wait_until_ready()
run_admin("settings", f"--min-retention={os.environ.get('RETENTION', '40s')}")
load_flags = [*os.environ.get("DATASET", "--objects=6000 --value-size=800").split(), f"--endpoints={cluster.endpoints}"]
run_command("kshard-bench", "load", *load_flags).check_returncode()
load_flags += ["--read-rate=200", "--write-rate=150", "--watches=100", "--api-servers=2", "--compact-interval=15s"]
load = start_process(
    ["kshard-bench", "run", *load_flags, f"--duration={DURATION}s", "--connections-per-server=2"],
    cluster.directory / "load.log",
)
deadline = time.monotonic() + DURATION
writer = threading.Thread(target=put_keys, daemon=True)
writer.start()
operations: list[Callable[[], None]] = [switch_release] * 4 + [move_type] * 3 + [replace_node] * 2
operations += [replace_shard, erase_disk, copy_disk, restart_all_machines, take_backup, change_roles, change_roles]
while time.monotonic() < deadline and len(failures) < 4:
    generator.choice(operations)()
    wait_until_safe()
    check_node_loss()
    check_nodes()
    if len(allowed_programs) > 1 and deadline - time.monotonic() < DURATION / 3:
        allowed_programs.pop(0)
        for old_node in [node for node in cluster.roles if programs[node] != "kshard"]:
            replace_program(old_node, "kshard")
        run_admin("move", "pods", "--to", generator.choice(list_shards()), "--no-wait")
        wait_until(lambda: run_with_fault("finish-upgrade", must_succeed=False), "the activation")
writer.join()
if load.wait(200) != 0:
    record_failure(f"kshard-bench exited with {load.returncode}")
print((cluster.directory / "load.log").read_text()[-2500:])
if lost_keys := set(acknowledged_keys) - set(wait_until(lambda: cluster.read_values("/tester/"), "the final list")):
    record_failure(f"lost keys: {lost_keys}")
cluster.kill_nodes(*cluster.processes)
for backup_path, expected_objects in backups:
    target = Cluster({1: "coordinator, storage, gateway"}, replica_count=1, base_port=22000)
    target_program = generator.choice([OLD_PROGRAM, "kshard"])
    target.start_nodes(1, program=target_program)
    target.wait_until_ready()
    restore = run_command(target_program, "restore", backup_path, "--endpoints", target.endpoints, is_quiet=True)
    if restore.returncode or list_objects(target) != expected_objects:
        record_failure(f"{backup_path.name} differs in {target_program}: {restore.stdout}")
    target.kill_nodes(1)
report_result(not failures, "no failure", f"{failures}, {len(acknowledged_keys)} puts, {len(backups)} backups")
