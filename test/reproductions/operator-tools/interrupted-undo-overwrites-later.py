#!/usr/bin/env python3
"""An operator interrupts `restore --overwrite` of a wrong file at a paused gateway, and restores the right file.

The gateway continues after that command has succeeded. In the control, it is restarted instead.
"""

import signal
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, start_process, wait_until
from pausing_proxy import PausingProxy
from private_state import isolate_state

PREFIX = "/registry/secrets/shop/"
KEYS = [f"{PREFIX}{index}" for index in range(20)]

isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
for value in ("outdated", "current"):
    for key in KEYS:
        cluster.put_key(key, value)
    cluster.run_kshard("backup", f"{value}.backup").check_returncode()
cluster.put_key(KEYS[0], "mistake")

proxy = PausingProxy(cluster.processes[4], cluster.get_endpoint(4), b"outdated")
cluster.endpoints = f"{cluster.get_endpoint(5)},{cluster.get_endpoint(6)}"
flags = [f"--prefix={PREFIX}", "--overwrite"]
command = ["kshard", "restore", "outdated.backup", *flags, f"--endpoints={proxy.endpoint},{cluster.endpoints}"]
first_undo = start_process(command, Path("log"))
wait_until(proxy.paused.is_set, "the pause of gateway 4")
time.sleep(3)
first_undo.send_signal(signal.SIGINT)
print(f"the first undo exited with status {first_undo.wait(30)}: {Path('log').read_text()}")
cluster.run_kshard("restore", "current.backup", *flags).check_returncode()
if cluster.read_values(PREFIX) != dict.fromkeys(KEYS, "current"):
    raise RuntimeError("the second undo did not restore all keys")

if IS_CONTROL:
    cluster.kill_nodes(4)
    cluster.start_nodes(4)
cluster.processes[4].send_signal(signal.SIGCONT)
time.sleep(8)
outdated_count = list(wait_until(lambda: cluster.read_values(PREFIX), "a list").values()).count("outdated")
report_result(outdated_count == 0, "0 outdated values", str(outdated_count))
