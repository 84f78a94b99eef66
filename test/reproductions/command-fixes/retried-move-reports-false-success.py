#!/usr/bin/env python3
"""The coordinator crashes after it has logged the rule of a `move`, and the command's gateway is paused.

The destination is down. The operator cancels the move at another gateway, and the first one continues, so the command
must fail. In the control, the coordinator does not crash. A slow disk lengthens the time in which the crash must occur.
"""

import signal
import time
from pathlib import Path

from operator_harness import DISJOINT_ROLES, IS_CONTROL, Cluster, report_result, start_process, wait_until
from private_state import isolate_state

PREFIX = "/registry/secrets/"

isolate_state()
cluster = Cluster({**DISJOINT_ROLES, 9: "gateway"})
cluster.start_all_nodes()
cluster.endpoints = cluster.get_endpoint(8)
cluster.run_kshard("move", PREFIX, "--to=1").check_returncode()
cluster.run_kshard("rule", "clear", "--all").check_returncode()
cluster.put_key(f"{PREFIX}shop/password", "value")
cluster.kill_nodes(*cluster.list_replica_nodes(2)[:2])

exit_statuses = []
for crash_delay in (0.45, 0.6, 0.75, 0.9) * 2:
    tracer_command = ["strace", "--follow-forks", f"--attach={cluster.processes[1].pid}", "--trace=fdatasync"]
    start_process([*tracer_command, "--inject=fdatasync:delay_exit=300ms"], Path("strace.log"))
    time.sleep(1)
    log_path = Path(f"move-{time.monotonic()}.log")
    move = start_process(["kshard", "move", PREFIX, "--to=2", f"--endpoints={cluster.get_endpoint(9)}"], log_path)
    time.sleep(crash_delay)
    cluster.processes[9].send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        time.sleep(2)
    else:
        cluster.kill_nodes(1)
        cluster.start_nodes(1)
    has_rule = PREFIX in cluster.run_kshard("rule", "list").stdout
    if not has_rule:
        move.kill()
    cluster.run_kshard("cancel", PREFIX).check_returncode()
    cluster.processes[9].send_signal(signal.SIGCONT)
    if has_rule:
        exit_statuses.append(move.wait(30))
        print(f"the move exited with status {move.returncode}: {log_path.read_text()!r}")
    wait_until(lambda: cluster.read_values(PREFIX), "a list from shard 1")
    if 0 in exit_statuses:
        break
if not exit_statuses:
    raise RuntimeError("each crash preceded the rule")
report_result(0 not in exit_statuses, "exit 1 of each cancelled move", str(exit_statuses))
