#!/usr/bin/env python3
"""In format version 4, an undo with --overwrite must continue after an outage of OUTAGE_SECONDS, as it does in version 5.

PAUSED_NODES selects the outage. The control uses format version 5. UNDO_PROGRAM selects the program of the undo.
"""

import os
import signal
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, run_command, start_process, wait_until
from private_state import isolate_state

isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_nodes(*SAMPLE_ROLES, flags=[] if IS_CONTROL else ["--max-format-version=4"])
cluster.wait_until_ready()


def load_pods(value_size: int) -> None:
    flags = ["--endpoints", cluster.endpoints, "--objects=30000", "--types=pods", f"--value-size={value_size}"]
    run_command("kshard-bench", "load", *flags, is_quiet=True).check_returncode()


load_pods(300)
cluster.run_kshard("backup", "before.backup", is_quiet=True).check_returncode()
wait_until(lambda: cluster.run_etcdctl("del", "/registry/pods/", "--prefix"), "the deletion of the pods")
load_pods(600)
command = [os.environ.get("UNDO_PROGRAM", "kshard"), "restore", "before.backup", "--prefix=/registry/pods/"]
command += ["--overwrite", "--controller-manager-stopped", f"--endpoints={cluster.endpoints}"]
undo = start_process(command, Path("log"))
wait_until(lambda: 'overwrite "' in Path("log").read_text(), "the first write of the undo")
paused_processes = [cluster.processes[int(node)] for node in os.environ.get("PAUSED_NODES", "1,2").split(",")]
for process in paused_processes:
    process.send_signal(signal.SIGSTOP)
time.sleep(float(os.environ.get("OUTAGE_SECONDS", "30")))
print(Path("log").read_text().count('overwrite "'), "of 10000 keys were written before the outage")
for process in paused_processes:
    process.send_signal(signal.SIGCONT)
exit_status = undo.wait(60)
print(*Path("log").read_text().splitlines()[-3:], sep="\n")
report_result(exit_status == 0, "exit status 0", str(exit_status))
