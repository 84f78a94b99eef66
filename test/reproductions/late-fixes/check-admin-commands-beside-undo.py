#!/usr/bin/env python3
"""N433: in format version 4, no admin command may fail as too old beside an undo. The control uses version 5."""

from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, run_command, start_process, wait_until
from private_state import isolate_state

isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_nodes(*SAMPLE_ROLES, flags=[] if IS_CONTROL else ["--max-format-version=4"])
cluster.wait_until_ready()
flags = ["--endpoints", cluster.endpoints, "--objects=150000", "--types=pods", "--value-size=300"]
run_command("kshard-bench", "load", *flags, is_quiet=True).check_returncode()
cluster.run_kshard("backup", "before.backup", is_quiet=True).check_returncode()
command = ["kshard", "restore", "before.backup", "--prefix=/registry/pods/", "--controller-manager-stopped"]
command_count = 0
for undo_index in range(4):
    wait_until(lambda: cluster.run_etcdctl("del", "/registry/pods/", "--prefix"), "the deletion of the pods")
    undo = start_process([*command, f"--endpoints={cluster.endpoints}"], Path("log"))
    while undo.poll() is None:
        command_count += 1
        result = cluster.run_kshard("move", "secrets", "--to=2", is_quiet=True)
        if result.returncode != 0:
            report_result(False, "no failure", f"command {command_count}, beside undo {undo_index}: {result.stdout}")
    print(f"undo {undo_index} ended after {command_count} commands")
    if undo.returncode != 0:
        raise RuntimeError(f"undo {undo_index} exited with status {undo.returncode}")
report_result(True, "no failure", f"{command_count} successful commands")
