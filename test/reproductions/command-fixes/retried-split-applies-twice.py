#!/usr/bin/env python3
"""The coordinator crashes after it has logged the rules of `split --parts`, and the command's gateway is paused.

Keys are created, the operator moves the prefix to one shard, and the gateway continues. That rule must remain.
In the control, the coordinator does not crash. A slow disk lengthens the time in which the crash must occur.
"""

import signal
import time
from pathlib import Path

from operator_harness import DISJOINT_ROLES, IS_CONTROL, Cluster, report_result, start_process
from private_state import isolate_state

PREFIX = "/registry/secrets/"

isolate_state()
cluster = Cluster({**DISJOINT_ROLES, 9: "gateway"})
cluster.start_all_nodes()
cluster.endpoints = cluster.get_endpoint(8)
for namespace in "abcd":
    cluster.put_key(f"{PREFIX}{namespace}/password", "value")

rule_counts = []
for crash_delay in (0.6, 0.75, 0.9, 0.45):
    cluster.run_kshard("rule", "clear", "--all").check_returncode()
    tracer_command = ["strace", "--follow-forks", f"--attach={cluster.processes[1].pid}", "--trace=fdatasync"]
    start_process([*tracer_command, "--inject=fdatasync:delay_exit=300ms"], Path("strace.log"))
    time.sleep(1)
    split = start_process(
        ["kshard", "split", PREFIX, "--parts=2", "--no-wait", f"--endpoints={cluster.get_endpoint(9)}"], Path("log")
    )
    time.sleep(crash_delay)
    cluster.processes[9].send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        time.sleep(2)
    else:
        cluster.kill_nodes(1)
        cluster.start_nodes(1)
    has_rules = PREFIX in cluster.run_kshard("rule", "list").stdout
    if has_rules:
        for namespace in "stuvwxyz":
            cluster.put_key(f"{PREFIX}{namespace}/{crash_delay}", "value")
    else:
        split.kill()
    cluster.run_kshard("move", PREFIX, "--to=1", "--no-wait").check_returncode()
    cluster.processes[9].send_signal(signal.SIGCONT)
    if has_rules:
        print(f"the split exited with status {split.wait(30)}")
        rule_counts.append(len(cluster.run_kshard("rule", "list").stdout.splitlines()))
        if rule_counts[-1] != 1:
            break
if not rule_counts:
    raise RuntimeError("each crash preceded the rules")
report_result(set(rule_counts) == {1}, "1 rule after each move", str(rule_counts))
