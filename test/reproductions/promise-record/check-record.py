#!/usr/bin/env python3
"""Runs record-check under random faults and operator commands. Unknown options go to record-check.

With PROGRAM set to an earlier release, each restarted node runs that release or the current one.
"""

import argparse
import collections
import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from compound_faults import CompoundFault
from routed_cluster import IS_CONTROL, PROGRAM, Cluster, run_shell, wait_until

FAULTS = "kill,term,pause,isolate,oneway,link,delay,loss,reset,wipe,power,torn,rollback,freeze,slowsync,replace"
MINORITY_FAULTS = ["wipe", "rollback", "replace", "hidden", "corrupt", "compound"]
ACTIONS = "links,cut,heal,heal,kill,restart,pause,resume,resume,slowsync,power,wipe,save,restore,exchange"
TYPES = ["/registry/pods", "/registry/events", "/registry/leases", "/registry/example.com/sandboxes"]
NAMESPACES = ["default", "default", "a", "a-b", "a.b", "a0", "kube-system", "m"]
EVENTS_SHARD = 2
parser = argparse.ArgumentParser(allow_abbrev=False, add_help=False)
parser.add_argument("--layout", default="c,c,c,s,s,s,s,g,g")
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--shards", type=int, default=3)
parser.add_argument("--replicas", type=int, default=3)
parser.add_argument("--faults", default=FAULTS)
parser.add_argument("--scopes", default="node,node,node,node,two,all", help="run_random_fault has the other scopes")
parser.add_argument("--durations", default="0,0.3,0.7,1.5,3,6,14")
parser.add_argument("--commands", default="move,move,move,split,cancel,shard,drain")
parser.add_argument("--settings", default="dead_node_timeout: 10s")
parser.add_argument("--node-flags", default="--memory-limit 768MiB")
parser.add_argument("--interval", type=float, default=2)
parser.add_argument("--command-interval", type=float, default=1)
parser.add_argument("--delay-ms", type=int, default=0, help="upper bound of each link's constant one-way delay")
parser.add_argument("--min-delay-ms", type=int, default=0, help="lower bound of that delay")
parser.add_argument("--overlap", action="store_true", help="also disturb links all the time; checks no stall")
parser.add_argument("--minority-scopes", default="node,zone", help="the scopes that are a minority of each group")
parser.add_argument("--min-retention", default="0s")
parser.add_argument("--free-percents", default="90,25,25,15,6,4", help="the free space after the fault low")
parser.add_argument("--parts", type=int, default=0, help="initial number of parts of the largest namespace")
parser.add_argument("--actions", default=ACTIONS, help="the actions of the fault compound")
parser.add_argument("--action-interval", type=float, default=6, help="maximum seconds between those actions")
parser.add_argument("--check-withdrawal", action="store_true", help="excuse no stall on a gateway with a link fault")
options, load_flags = parser.parse_known_args()
faults = [] if IS_CONTROL or not options.faults else options.faults.split(",")
settings = f"settings: {{min_retention: {options.min_retention}, progress_notify_interval: 1s, {options.settings}}}"
has_disks = bool({"power", "torn", "rollback", "freeze", "hidden", "low", "full", "compound"} & set(faults))
cluster = Cluster(options.layout, f"shards: {options.shards}\nreplicas: {options.replicas}\n{settings}", has_disks, 12)
links = list(itertools.permutations(range(1, cluster.device_count), 2))
base_delays = {link: max(options.min_delay_ms, int(options.delay_ms * random.random() ** 2)) for link in links}
problems: list[str] = []
peak_resident_mib: dict[int, int] = {}
start_time = time.time()
is_rebuilding = False  # A node may still lack replicas, so one further fault can cost a majority.


def log_action(text: str) -> None:
    print(f"{time.time() - start_time:.1f} {time.strftime('%T')} {text}\n", end="")


def report_problem(text: str) -> None:
    problems.append(text)
    log_action(f"PROBLEM {text}")


def set_free_space(node: int, free_percent: float) -> None:
    path = Path(f"disk-{node}/filler")
    path.touch()
    usage, old_bytes = shutil.disk_usage(path), path.stat().st_size
    new_bytes = max(1, old_bytes + usage.free - int(usage.total * free_percent / 100))
    with path.open("r+b") as file, contextlib.suppress(OSError):  # ENOSPC leaves the disk full.
        file.truncate(min(old_bytes, new_bytes))
        os.posix_fallocate(file.fileno(), 0, new_bytes)


def delete_fillers() -> None:
    for path in Path().glob("disk-*/filler"):
        path.unlink()
        run_shell(f"sync -f {path.parent}")


def fill_disks(targets: list[int], duration: float) -> None:
    """Keeps the disks of targets full for duration, and restarts each node that exits with status 1."""
    deadline, is_full = time.time() + duration + 1, True
    while is_full:
        is_full = time.time() < deadline
        for node in targets:
            set_free_space(node, 0 if is_full else 100)
        time.sleep(0.3 if is_full else 1)
        for node in targets:
            if cluster.processes[node].poll() == 1:
                cluster.start_nodes(node)


def require_safe_status() -> bool:
    delete_fillers()
    if not (is_safe := options.replicas == 1 or cluster.wait_until_safe(60)):
        report_problem("status is not safe after 60 s\n" + cluster.run_kshard("status").stdout)
    return is_safe


def restore_links() -> None:
    for (source, target), delay_ms in base_delays.items():
        cluster.set_link(
            source,
            target,
            delay_ms,
            (options.delay_ms - options.min_delay_ms) * delay_ms // max(2 * options.delay_ms, 1),
        )


def restart_crashed_nodes() -> None:
    for node, process in list(cluster.processes.items()):
        if process.poll() is not None:
            log = Path(f"node-{node}.log").read_text()
            excerpt = log[log.rindex("panic: ") :][:2500] if "panic: " in log else log[-900:]
            report_problem(f"node {node} exited with status {process.returncode}\n{excerpt}")
            cluster.start_nodes(node)


def replace_coordinator() -> None:
    candidates = [node for node in cluster.list_nodes("c") if "g" not in cluster.roles[node]]
    if not candidates or (new_node := len(cluster.prefixes)) == cluster.device_count or not require_safe_status():
        return
    old_node = random.choice(candidates)
    if is_lost := random.random() < 0.5:
        cluster.stop_nodes(old_node)
    log_action(f"replace {old_node} by {new_node}, is_lost={is_lost}")
    add_node(new_node, cluster.roles[old_node], cluster.zones[old_node])
    time.sleep(1)
    if not is_lost:
        cluster.run_kshard(f"node drain {old_node} --no-wait")
        time.sleep(random.random())
        restarted_node = random.choice(cluster.list_nodes("c"))
        cluster.stop_nodes(restarted_node)
        cluster.start_nodes(restarted_node)
    remove_node(old_node)


def add_node(node: int, letters: str, zone: str) -> None:
    cluster.create_machine(node)
    cluster.zones[node], cluster.roles[node] = zone, letters
    cluster.write_cluster_file()
    cluster.start_nodes(node)


def remove_node(old_node: int) -> None:
    for node in set(cluster.roles) - {old_node}:  # A drain waits while all spare nodes are penalized.
        cluster.run_kshard(f"cancel --node {node}")
    if not wait_until(lambda: cluster.run_kshard(f"node drain {old_node}").returncode == 0, 60):
        report_problem(f"the drain of node {old_node} exceeds 60 s\n" + cluster.run_kshard("status").stdout)
    if old_node in cluster.processes:
        cluster.stop_nodes(old_node)
    del cluster.roles[old_node]
    wait_until(lambda: cluster.run_kshard(f"node remove {old_node}").returncode == 0, 30)
    cluster.write_cluster_file()


def resize_catalog() -> None:
    """Adds a coordinator, or drains and removes one, and restarts a random node meanwhile."""
    coordinators, old_node = cluster.list_nodes("c"), 0
    if len(coordinators) > random.choice([3, 4, 4, 5]):
        old_node = random.choice([node for node in coordinators if "g" not in cluster.roles[node]])
        cluster.run_kshard(f"node drain {old_node} --no-wait")
    elif (new_node := len(cluster.prefixes)) < cluster.device_count:
        add_node(new_node, "cs", "")
    time.sleep(random.random())
    restarted_node = random.choice(list(cluster.roles))
    log_action(f"resize {coordinators}, old_node={old_node}, restarted_node={restarted_node}")
    cluster.stop_nodes(restarted_node)
    shutil.rmtree(f"shm/{restarted_node}")
    time.sleep(random.choice([0, 2]))
    cluster.start_nodes(restarted_node)
    if old_node:
        remove_node(old_node)


def disturb_links(fault: str, targets: list[int]) -> None:
    pairs = [(target, node) for target in targets for node in cluster.roles if node != target]
    if fault == "link":
        pairs = random.sample(pairs, random.randint(1, max(1, len(pairs) // 2)))
    reversed_pairs = [(target, source) for source, target in pairs]
    pairs = random.choice([pairs, reversed_pairs]) if fault == "oneway" else pairs + reversed_pairs
    delay_ms, loss_percent = random.choice([20, 80, 250, 500]), random.choice([2, 10, 30]) if fault == "loss" else 100
    for source, target in pairs:
        if fault == "delay":
            cluster.set_link(source, target, delay_ms, delay_ms // 5)
        else:
            cluster.set_link(source, target, loss_percent=loss_percent)
    log_action(f"links {pairs[:8]}: " + (f"delay_ms={delay_ms}" if fault == "delay" else f"loss={loss_percent}"))


def hide_data_loss(victim: int, duration: float) -> None:
    """Removes recent writes from the disk of victim, and restarts it beside a node that has missed them."""
    peers = [node for node, letters in cluster.roles.items() if node != victim and letters != "g"]
    lagging_node, holder = random.sample(peers, 2)
    method = random.choice(["snapshot", "snapshot-without-reboot", "copy", "wipe"])
    log_action(f"fault: {method} of {victim}, lagging_node={lagging_node}, holder={holder}")
    cluster.stop_nodes(lagging_node)
    time.sleep(random.choice([0, 1]))
    if method == "copy":
        cluster.signal_nodes(signal.SIGSTOP, victim)
        run_shell(f"sleep 0.1; cp -a disk-{victim}/data disk-{victim}/copy; sync -f disk-{victim}")
        cluster.signal_nodes(signal.SIGCONT, victim)
    elif method != "wipe":
        cluster.save_snapshot(victim)
    time.sleep(random.choice([0.02, 0.2, 2]))
    cluster.signal_nodes(signal.SIGSTOP, victim, holder)
    run_shell(f"cp -a shm/{victim} shm/saved")
    cluster.stop_nodes(holder)
    cluster.cut_power(victim, restores_snapshot=method.startswith("snapshot"))
    run_shell(f"mv shm/saved shm/{victim}" if method == "snapshot-without-reboot" else "rm -r shm/saved")
    if method in ("copy", "wipe"):
        run_shell(f"cd disk-{victim}; rm -r data; [ ! -e copy ] || mv copy data")
    cluster.start_nodes(victim, lagging_node)
    time.sleep(duration + 3)
    cluster.start_nodes(holder)


def start_without_volumes(targets: list[int], duration: float) -> None:
    """Runs targets on empty directories for duration, and then returns each to its former directory."""
    if not require_safe_status():
        return
    cluster.stop_nodes(*targets)
    for node in targets:
        run_shell(f"cd disk-{node}; mkdir -p data; mv data volume")
    cluster.start_nodes(*targets)
    time.sleep(duration + 0.3)
    for node in targets:
        cluster.stop_nodes(node)
        run_shell(f"cd disk-{node}; rm -rf data; mv volume data; sync -f .")
        cluster.start_nodes(node)
        time.sleep(random.choice([0.05, 0.05, 2]))


def corrupt_file(node: int) -> None:
    paths = [path for path in Path(f"disk-{node}/data/store").rglob("*") if path.is_file() and path.stat().st_size]
    for path in random.sample(paths, min(len(paths), 1)):
        offset = random.randrange(max(len(path.read_bytes().rstrip(b"\0")), 1))
        log_action(f"fault: overwrite {path} at {offset}")
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), os.urandom(random.choice([1, 512])), offset)


def vary_links(deadline: float) -> None:
    with open("outages.txt", "a") as file:
        print(time.time(), deadline, 0, file=file)
    while time.time() < deadline:
        source, target = random.sample(list(cluster.roles), 2)
        delay_ms = random.choice([0, 0, 0, 0, 0, 5, 5, 30, 30, 150, 700])
        cluster.set_link(source, target, delay_ms, delay_ms, 100 * (random.random() < 0.06))
        time.sleep(2 / len(cluster.roles) ** 2)
    restore_links()


def inject_fault(fault: str, targets: list[int], duration: float) -> None:
    if fault == "replace":
        replace_coordinator()
    elif fault == "hidden":
        if cluster.roles[targets[0]] != "g" and require_safe_status():
            hide_data_loss(targets[0], duration)
    elif fault == "compound":
        actions = options.actions.split(",")
        CompoundFault(cluster, targets, log_action).run_actions(actions, duration, options.action_interval)
        restore_links()
    elif fault == "client":  # The clients run on machine 0.
        delay_ms, loss_percent = random.choice([(0, 100), (0, 100), (0, 30), (100, 5)])
        for node in targets:
            for source, target in random.sample([(0, node), (node, 0)], random.randint(1, 2)):
                cluster.set_link(source, target, delay_ms, 0, loss_percent)
        time.sleep(duration)
        for node in targets:
            cluster.set_link(0, node)
            cluster.set_link(node, 0)
        time.sleep(duration)  # TCP's retransmission timeout has grown to about that.
    elif fault == "unmount":
        start_without_volumes(targets, duration)
    elif fault == "resize":
        resize_catalog()
    elif fault == "low":
        for node in targets:
            set_free_space(node, free_percent := float(random.choice(options.free_percents.split(","))))
            log_action(f"node {node} has {free_percent}% free")
    elif fault == "full":
        fill_disks(targets, duration)
    elif fault == "pause":
        cluster.signal_nodes(signal.SIGSTOP, *targets)
        time.sleep(duration)
        cluster.signal_nodes(signal.SIGCONT, *targets)
    elif fault in ("isolate", "oneway", "link", "delay", "loss"):
        disturb_links(fault, targets)
        time.sleep(duration)
        restore_links()
    elif fault == "mixed":
        for pair in itertools.permutations(cluster.roles, 2):
            if set(pair) & set(targets):
                delay_ms, loss_percent = random.choice([(0, 0), (0, 0), (0, 100), (0, 20), (60, 5), (250, 0), (500, 0)])
                cluster.set_link(*pair, delay_ms, delay_ms // 5, loss_percent)
                log_action(f"links {pair}: delay_ms={delay_ms} loss={loss_percent}")
        time.sleep(duration)
        restore_links()
    elif fault in ("throttle", "flap"):
        fault_seconds, healthy_seconds = random.choice([0.2, 0.4, 0.8, 2]), random.choice([0.03, 0.1, 0.5])
        log_action(f"fault for {fault_seconds} s after each {healthy_seconds} s")
        for _ in range(int(duration / (fault_seconds + healthy_seconds))):
            inject_fault("pause" if fault == "throttle" else "isolate", targets, fault_seconds)
            time.sleep(healthy_seconds)
    elif fault == "reset":
        for node in targets * 3:
            run_shell(f"{cluster.prefixes[node]} ss -K dport = 2380 or sport = 2380 2>&1; sleep 0.1")
    elif fault == "freeze":
        for action in "-f", "-u":
            run_shell("; ".join(f"fsfreeze {action} disk-{node}" for node in targets))
            time.sleep(duration * (action == "-f"))
    elif fault == "slowsync":
        tracers = [cluster.delay_syncs(node, random.choice([20, 200, 900])) for node in targets]
        time.sleep(duration + 0.3)
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
    else:
        stop_targets(fault, targets)
        cluster.programs.update({node: random.choice([PROGRAM, "kshard"]) for node in targets})
        time.sleep(duration)
        cluster.start_nodes(*random.sample(targets, len(targets)))
        time.sleep(0.2)


def stop_targets(fault: str, targets: list[int]) -> None:
    if fault == "power":
        cluster.cut_power(*targets)
    elif fault == "torn":
        for node in targets:
            cluster.delay_syncs(node, 300)
        time.sleep(0.8)
        log_action(f"torn sectors: {cluster.cut_power(*targets, tears_sectors=True)}")
    elif fault == "rollback" and require_safe_status():
        for node in targets:
            cluster.save_snapshot(node)
        time.sleep(random.choice([0, 0.2, 1, 4]))
        cluster.cut_power(*targets, restores_snapshot=True)
    elif fault == "wipe" and require_safe_status():
        for remaining_count in reversed(range(random.choice([1, 1, 4]))):
            cluster.stop_nodes(*targets)
            for node in targets:
                shutil.rmtree(f"disk-{node}/data", ignore_errors=True)
            if remaining_count:
                cluster.start_nodes(*targets)
                time.sleep(0.1 + 2 * random.random() ** 2)
    elif fault == "corrupt" and require_safe_status():
        cluster.stop_nodes(*targets)
        corrupt_file(targets[0])
    elif fault == "term":
        if set(statuses := cluster.stop_nodes(*targets, signal_number=signal.SIGTERM)) - {0, -signal.SIGTERM}:
            report_problem(f"nodes {targets} exited with statuses {statuses} after SIGTERM")
    else:
        cluster.stop_nodes(*targets)


def run_random_fault() -> None:
    global is_rebuilding
    fault, duration = random.choice(faults), float(random.choice(options.durations.split(",")))
    scope, minority_scopes = random.choice(options.scopes.split(",")), options.minority_scopes.split(",")
    if fault in MINORITY_FAULTS and scope not in minority_scopes:
        scope = "node"
    if scope == "zone" and require_safe_status() and "without that zone" in cluster.run_kshard("status").stdout:
        scope = "node"  # A repair has put a majority into one zone.
    nodes = random.sample(list(cluster.roles), len(cluster.roles))
    zone_nodes = [node for node in nodes if cluster.zones[node] == cluster.zones[nodes[0]]]
    scopes = {"node": nodes[:1], "two": nodes[:2], "all": nodes, "zone": zone_nodes}
    scopes |= {"storage": cluster.list_nodes("s"), "gateway": [random.choice(cluster.list_nodes("g"))]}
    if scope == "roles":  # One node of each role. The layout must have one role per node.
        scopes[scope] = [random.choice(cluster.list_nodes(letter)) for letter in "csg"]
    if fault == "compound" and not require_safe_status():
        return
    if scope == "events":  # A majority of shard 2, whose nodes must have no other replica.
        replicas = next(shard["replicas"] for shard in cluster.get_status()["shards"] if shard["id"] == EVENTS_SHARD)
        scopes[scope] = random.sample(replicas, random.choice([2, 3]))
    targets, fault_time = scopes.get(scope, cluster.list_nodes("c")), time.time()
    is_rebuilding = is_rebuilding and cluster.run_kshard("status --wait-until-safe 100ms").returncode != 0
    is_minority = scope in minority_scopes and fault not in ("hidden", "resize") and not is_rebuilding
    is_rebuilding |= fault in [*MINORITY_FAULTS, "unmount"]
    log_action(f"fault {fault} {targets} {duration}")
    inject_fault(fault, targets, duration)
    if options.check_withdrawal and is_minority:
        return
    with open("outages.txt", "a") as file:
        for gateway in targets if is_minority else [-1 if scope == "events" else 0]:
            print(fault_time, time.time(), gateway, file=file)


def run_commands(deadline: float) -> None:
    drained_node = 0
    while time.time() < deadline:
        time.sleep(random.random() * 2 * options.command_interval)
        if not (shards := [shard["id"] for shard in cluster.get_status().get("shards", [])]):
            continue
        prefix, namespace, shard = random.choice(TYPES), random.choice(NAMESPACES), random.choice(shards)
        if "events" in options.scopes and (prefix == "/registry/events" or shard == EVENTS_SHARD):
            continue
        boundaries = random.choice(["--parts 3", f"--at-key {prefix}/{namespace}/p{int(3000 ** random.random()):05}"])
        commands = {
            "move": f"move {prefix} --to {shard} --no-wait " + random.choice(["", f"-n {namespace}"]),
            "split": f"split {prefix} --no-wait {boundaries}",
            "cancel": f"cancel {prefix}",
            "shard": "shard add --no-wait" if len(shards) <= options.shards else f"shard remove {shard} --no-wait",
        }
        if not (command := commands.get(random.choice(options.commands.split(",")))):
            previous_node, drained_node = drained_node, 0 if drained_node else random.choice(cluster.list_nodes("s"))
            command = f"node drain {drained_node} --no-wait" if drained_node else f"cancel --node {previous_node}"
        result = cluster.run_kshard(command)
        log_action(f"command {command}: {result.returncode} {result.stderr[:100]!r}")
    if drained_node:
        cluster.run_kshard(f"cancel --node {drained_node}")


def sample_peak_memory() -> None:
    while True:
        for node, process in list(cluster.processes.items()):
            with contextlib.suppress(OSError):  # The process may have exited.
                if match := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
                    peak_resident_mib[node] = max(peak_resident_mib.get(node, 0), int(match[1]) >> 10)
        time.sleep(0.2)


def check_peak_memory() -> None:
    print(f"peak resident MiB by node: {peak_resident_mib}")
    match = re.search(r"--memory-limit (\d+)MiB", options.node_flags)
    if match and max(peak_resident_mib.values()) > int(match[1]):
        report_problem(f"the resident memory of a node exceeds {match[0]}")


def print_log_summary() -> None:
    messages = collections.defaultdict(list)
    for path in Path().glob("node-*.log"):
        for line in path.read_text(errors="replace").splitlines():
            if match := re.search(r'level=(ERROR|WARN) msg=("[^"]*"|\S+)', line):
                messages[match[0]].append(line)
    for lines in messages.values():
        print("log", len(lines), lines[-1][16:300])


def has_separate_events_shard() -> bool:
    nodes = {shard["id"]: set(shard["replicas"]) for shard in cluster.get_status()["shards"]}
    return nodes.pop(EVENTS_SHARD).isdisjoint(itertools.chain(*nodes.values()))


def run_check() -> int:
    global start_time
    cluster.flags = options.node_flags
    threading.Thread(target=sample_peak_memory, daemon=True).start()
    cluster.start_nodes(*cluster.roles)
    if not wait_until(lambda: cluster.get_status().get("is_ready"), 60):
        raise TimeoutError("the new cluster is not ready after 60 s: " + Path("node-1.log").read_text()[-900:])
    if "events" in options.scopes:  # The balancer would move its replicas. --commands must omit split.
        cluster.run_kshard("balancer off").check_returncode()
    if "events" in options.scopes and not wait_until(has_separate_events_shard, 20):
        raise TimeoutError(f"shard {EVENTS_SHARD} shares nodes:\n" + cluster.run_kshard("status").stdout)
    if options.parts:
        bounds = " ".join(f"--at-key {TYPES[0]}/default/p{index * 3:05}" for index in range(1, options.parts))
        cluster.run_kshard(f"split {TYPES[0]} {bounds}", 120).check_returncode()
    start_time, gateways = time.time(), ",".join(map(str, cluster.list_nodes("g")))
    command = ["record-check", f"-gateways={gateways}", f"-has-faults={bool(faults)}"]
    command += [f"-old-format={PROGRAM != 'kshard'}", f"-round-trip={options.delay_ms / 500}", *load_flags]
    command.append(f"-has-retention={options.min_retention != '0s'}")
    load = subprocess.Popen(command, stdin=subprocess.PIPE)
    wait_until(Path("load-started").exists, 60)
    restore_links()
    deadline = time.time() + options.seconds
    if options.overlap:
        threading.Thread(target=vary_links, args=(deadline,), daemon=True).start()
    if options.commands:
        threading.Thread(target=run_commands, args=(deadline,), daemon=True).start()
    while time.time() < deadline and load.poll() is None:
        time.sleep(random.random() * 2 * options.interval)
        restart_crashed_nodes()
        if faults:
            run_random_fault()
    delete_fillers()
    load.communicate()
    restart_crashed_nodes()
    require_safe_status()
    alarms = [alarm for node in cluster.get_status().get("nodes", []) for alarm in node.get("alarms") or []]
    has_damage = bool({"rollback", "hidden", "corrupt", "compound"} & set(faults))
    if any(not alarm.get("is_resolved") or not has_damage for alarm in alarms):
        report_problem(f"alarms: {alarms}")
    print_log_summary()
    check_peak_memory()
    print(f"expected check status 0 and 0 problems, got {load.returncode} and {len(problems)}")
    return 1 if problems else load.returncode


os._exit(run_check())  # The end of the PID namespace stops all children.
