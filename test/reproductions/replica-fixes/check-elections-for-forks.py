#!/usr/bin/env python3
"""Kills, pauses and isolates leaders under load. No replica may report a fork, and no node may exit.

Arguments: SEED, DURATION in seconds, and the first program, such as kshard-v0.4.0. Each restart selects it or this release.
"""

import random
import signal
import sys
import time

from operator_harness import Cluster, report_result, run_command, start_process

SEED, DURATION, FIRST_PROGRAM = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
STORAGE_NODES = (4, 5, 6)

run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm").check_returncode()
run_command("nft", "add table ip faults { chain output { type filter hook output priority 0; }; }").check_returncode()
generator = random.Random(SEED)
roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys(STORAGE_NODES, "storage") | {7: "gateway"}
cluster = Cluster(roles, shard_count=6)
cluster.start_nodes(*roles, program=FIRST_PROGRAM)
cluster.wait_until_ready()
flags = ["--objects=4000", "--value-size=3000", f"--endpoints={cluster.endpoints}"]
run_command("kshard-bench", "load", *flags).check_returncode()
flags += ["--read-rate=100", "--write-rate=500", "--watches=20", "--api-servers=2", f"--duration={DURATION}s"]
load = start_process(["kshard-bench", "run", *flags], cluster.directory / "load.txt")
deadline, fault_count = time.monotonic() + DURATION - 10, 0
while time.monotonic() < deadline and all(process.poll() is None for process in cluster.processes.values()):
    nodes = generator.sample(
        generator.choice([STORAGE_NODES, STORAGE_NODES, (1, 2, 3)]), generator.choice([1, 1, 2, 3])
    )
    fault, fault_count = generator.choice(["kill", "kill", "pause", "drop", "reject with tcp reset"]), fault_count + 1
    if fault == "kill":
        cluster.kill_nodes(*nodes)
        for node in nodes:
            cluster.start_nodes(node, program=generator.choice([FIRST_PROGRAM, "kshard", "kshard"]))
    else:
        for node in nodes:
            if fault == "pause":
                cluster.processes[node].send_signal(signal.SIGSTOP)
            else:
                match = f"tcp {generator.choice(['sport', 'dport'])} {cluster.base_port + node}"
                run_command("nft", f"add rule ip faults output {match} {fault}", is_quiet=True).check_returncode()
        time.sleep(generator.uniform(0.05, 2))
        run_command("nft", "flush chain ip faults output", is_quiet=True).check_returncode()
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGCONT)
    time.sleep(generator.uniform(0.2, 2))
exit_statuses = [load.wait(100), cluster.run_kshard("status", "--wait-until-safe=30s").returncode]
print((cluster.directory / "load.txt").read_text()[-1500:])
lines = [line for path in cluster.directory.glob("*.log") for line in path.read_text().splitlines()]
print(f"{fault_count} faults", *[line for line in lines if "ERROR" in line][:10], sep="\n")
failures = [line for line in lines if "its group lacks" in line]
failures += [f"node {node} exited" for node, process in cluster.processes.items() if process.poll() is not None]
report_result(
    not failures and exit_statuses == [0, 0], "[] and exit statuses [0, 0]", f"{failures} and {exit_statuses}"
)
