#!/usr/bin/env python3
"""Runs random procedures before, during and after an upgrade, beside history-audit.

Arguments: SEED, LAYOUT (a key of LAYOUTS), DURATION in seconds, and the earlier release's program.
Each command runs with the program of either release.
"""

import contextlib
import os
import random
import re
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator

from operator_harness import report_result, run_command, start_process, wait_until
from upgrade_cluster import UpgradeCluster

SEED, LAYOUT, DURATION, FIRST_PROGRAM = int(sys.argv[1]), sys.argv[2], int(sys.argv[3]), sys.argv[4]
ALL_ROLES = "coordinator, storage, gateway"
LAYOUTS = {
    "zones": {**dict.fromkeys((1, 2, 3), "coordinator"), **dict.fromkeys((4, 5, 6, 7), "storage, gateway")},
    "combined": dict.fromkeys((1, 2, 3), ALL_ROLES),
    "four": dict.fromkeys((1, 2, 3, 4), ALL_ROLES),
    "one-coordinator": {1: "coordinator", **dict.fromkeys((2, 3, 4), "storage, gateway")},
    "one-replica": {1: ALL_ROLES, 2: "storage, gateway"},
}
generator = random.Random(SEED)
cluster = UpgradeCluster(
    LAYOUTS[LAYOUT],
    shard_count=3,
    replica_count=1 if LAYOUT == "one-replica" else 3,
    zones={node: f"zone-{node % 3}" for node in LAYOUTS[LAYOUT] if LAYOUT == "zones"},
    settings="min_retention: 30s, move_bytes_per_second: 1048576, dead_node_timeout: 10s",
)
allowed_programs = [FIRST_PROGRAM]
removed_roles: dict[int, str] = {}
failures: list[str] = []


def log_event(message: str) -> None:
    print(time.strftime("%T"), message)


def record_failure(message: str) -> None:
    failures.append(message[:100])
    log_event(f"FAILURE {message}\n{cluster.programs}")


def run_admin(*arguments: object, must_succeed: bool = True, program: str = "") -> bool:
    start_time, program = time.monotonic(), program or generator.choice([FIRST_PROGRAM, "kshard"])
    result = run_command("timeout", 90, program, *arguments, "--endpoints", cluster.endpoints, is_quiet=True)
    log_event(f"{program} {arguments}: exit {result.returncode} after {time.monotonic() - start_time:.1f} s")
    if result.returncode:
        (record_failure if must_succeed else log_event)(f"{arguments}: {result.stdout[-700:]}")
    return result.returncode == 0


def wait_until_safe() -> None:
    if LAYOUT.startswith("one-"):  # Such a cluster is never safe.
        time.sleep(2)
        cluster.wait_until_ready()
        return
    run_admin("status", "--wait-until-safe=80s", program="kshard")


def list_shards() -> list[int]:
    return [shard["id"] for shard in wait_until(cluster.get_status, "the status")["shards"]]


def restart_node(node: int) -> None:
    program = generator.choice(allowed_programs)
    log_event(f"node {node}: {cluster.programs[node]} to {program}")
    (cluster.kill_nodes if generator.random() < 0.5 else cluster.stop_node)(node)
    time.sleep(generator.random() ** 4 * 14)
    cluster.start_program(program, node)


def inject_fault() -> None:
    time.sleep(generator.random() ** 2)
    node = generator.choice(list(cluster.processes))
    if generator.random() < 0.7:
        restart_node(node)
        return
    log_event(f"pause node {node}")
    cluster.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(generator.random() ** 2 * 12)
    cluster.processes[node].send_signal(signal.SIGCONT)


@contextlib.contextmanager
def run_fault() -> Iterator[None]:
    thread = threading.Thread(target=inject_fault)
    thread.start()
    yield
    thread.join()


def move_keys() -> None:
    prefix = generator.choice(["pods", "events", "secrets", "/outside/", "/registry/pods/a/", "/registry/example.com/"])
    with run_fault():
        run_admin("move", prefix, "--to", generator.choice(list_shards()), *generator.choice([[], ["--no-wait"]]))


def replace_shard() -> None:
    shard = generator.choice(list_shards())
    if run_admin("shard", "add", must_succeed=False):
        with run_fault():
            run_admin("shard", "remove", shard)


def add_node(node: int, roles: str) -> None:
    log_event(f"add node {node} ({roles})")
    cluster.write_cluster_file({**cluster.roles, node: roles})
    cluster.start_program(generator.choice(allowed_programs), node)
    wait_until(
        lambda: any(entry["id"] == node and entry["is_live"] for entry in cluster.get_status().get("nodes", [])),
        f"node {node}",
    )


def replace_node() -> None:
    """The successor may be a removed node, with its former disk or an empty one. The drained node may be down."""
    node, successor = generator.choice(list(cluster.roles)), max(cluster.programs) + 1
    if removed_roles and generator.random() < 0.7:
        del removed_roles[successor := generator.choice(list(removed_roles))]
        if generator.random() < 0.4:
            log_event(f"erase node {successor}")
            cluster.erase_disks(successor)
    if cluster.zones:
        cluster.zones[successor] = cluster.zones[node]
    add_node(successor, cluster.roles[node])
    is_down = not LAYOUT.startswith("one-") and generator.random() < 0.4
    if is_down:
        wait_until_safe()
        log_event(f"kill node {node}")
        cluster.kill_nodes(node)
    with contextlib.nullcontext() if is_down else run_fault():
        is_drained = run_admin("node", "drain", node, must_succeed=False)
    if is_drained or run_admin("node", "drain", node):
        if not is_down:
            cluster.stop_node(node)
        run_admin("node", "remove", node)
        removed_roles[node] = cluster.roles[node]
        cluster.write_cluster_file({other: roles for other, roles in cluster.roles.items() if other != node})


def restart_all_nodes() -> None:
    log_event("restart all nodes")
    cluster.kill_nodes(*cluster.roles)
    for node in cluster.roles:
        cluster.start_program(generator.choice(allowed_programs), node)


def take_past_backup() -> None:
    (path := cluster.directory / "past.backup").unlink(missing_ok=True)
    with run_fault():
        run_admin("backup", path, "--time=3s", must_succeed=False)


def check_node_loss() -> None:
    """Every shard must accept writes without one node, also after a restart of another node's process."""
    if LAYOUT.startswith("one-"):
        return
    node, other_node = generator.sample(list(cluster.roles), 2)
    log_event(f"stop node {node}, and restart node {other_node}")
    cluster.kill_nodes(node, other_node)
    cluster.start_program(cluster.programs[other_node], other_node)
    for resource in ("pods", "events", "leases", "secrets"):
        if not any(cluster.run_etcdctl("del", f"/registry/{resource}/absent/absent") for _ in range(5)):
            record_failure(f"no write of {resource} without node {node}: {cluster.get_status().get('problems')}")
            break
    if generator.random() < 0.3:
        log_event(f"erase node {node}")
        cluster.erase_disks(node)
    cluster.start_program(generator.choice(allowed_programs), node)


def check_nodes() -> None:
    for node, process in list(cluster.processes.items()):
        if process.poll() is not None:
            record_failure(f"node {node} exited: {cluster.read_log(node)[-1500:]}")
            cluster.start_program(cluster.programs[node], node)
    for entry in cluster.get_status().get("nodes", []):
        if entry.get("alarms"):
            record_failure(f"node {entry['id']}: {entry['alarms']}")
        if entry.get("failure_count"):
            cluster.run_kshard("cancel", "--node", entry["id"], is_quiet=True)


def finish_upgrade() -> None:
    allowed_programs.pop(0)
    for node in [node for node in cluster.roles if cluster.programs[node] != "kshard"]:
        restart_node(node)
        wait_until_safe()
    delay = generator.random() * 2
    activation = threading.Timer(
        delay,
        wait_until,
        [lambda: run_admin("finish-upgrade", must_succeed=False, program="kshard"), "the activation", 200],
    )
    activation.start()
    generator.choice([replace_node, replace_shard, move_keys])()
    activation.join()


cluster.start_program(FIRST_PROGRAM, *cluster.roles)
cluster.wait_until_ready()
os.environ["ETCD_CLIENT_DEBUG"] = "fatal"
future_endpoints = ",".join(map(cluster.get_endpoint, range(1, 25)))
audit = start_process(["history-audit", future_endpoints], cluster.directory / "audit.log")
operations: list[Callable[[], None]] = [move_keys, move_keys, replace_node, replace_node, replace_node]
operations += [replace_shard, inject_fault, restart_all_nodes, take_past_backup, check_node_loss, check_node_loss]
phases: list[tuple[float, Callable[[], None]]] = [
    (0.15, lambda: allowed_programs.append("kshard")),
    (0.35, finish_upgrade),
    (0.5, audit.terminate),
]
for fraction, end_phase in phases:
    deadline = time.monotonic() + fraction * DURATION
    while time.monotonic() < deadline and not failures:
        wait_until_safe()
        generator.choice(operations)()
        check_nodes()
    if not failures:
        wait_until_safe()
        end_phase()
audit.terminate()
if audit.wait(100) != 0:
    record_failure(f"history-audit exited with {audit.returncode}")
print("\n".join(re.findall(r"^\d{4}/.*", (cluster.directory / "audit.log").read_text(), re.MULTILINE)))
report_result(not failures, "no failure", str(failures))
