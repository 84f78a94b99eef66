#!/usr/bin/env python3
"""Format version 5 is activated while an undo of a wrong file waits for the Lease of kube-controller-manager to expire.

Afterwards a gateway is paused, and the operator interrupts the undo and restores the right file.
The control activates the version before the undo. FIRST_PROGRAM selects the program of the interrupted undo.
"""

import os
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
cluster.start_nodes(*SAMPLE_ROLES, program="kshard-v0.4.0")
cluster.wait_until_ready()
for node in SAMPLE_ROLES:
    cluster.processes[node].terminate()
    cluster.processes[node].wait()
    cluster.start_nodes(node)
    cluster.run_kshard("status", "--wait-until-safe=60s", is_quiet=True).check_returncode()
for value in ("outdated", "current"):
    for key in KEYS:
        cluster.put_key(key, value)
    cluster.run_kshard("backup", f"{value}.backup", is_quiet=True).check_returncode()
cluster.put_key(KEYS[0], "mistake")
cluster.put_key("/registry/leases/kube-system/kube-controller-manager", "k8s:enc:aescbc:v1:key:value")

proxy = PausingProxy(cluster.processes[4], cluster.get_endpoint(4), b"outdated")
cluster.endpoints = f"{cluster.get_endpoint(5)},{cluster.get_endpoint(6)}"
if IS_CONTROL:
    cluster.run_kshard("finish-upgrade").check_returncode()
flags = [f"--prefix={PREFIX}", "--overwrite"]
command = [os.environ.get("FIRST_PROGRAM", "kshard"), "restore", "outdated.backup", *flags]
first_undo = start_process([*command, f"--endpoints={proxy.endpoint}"], Path("log"))
time.sleep(3)
cluster.run_kshard("finish-upgrade").check_returncode()
if proxy.paused.is_set():
    raise RuntimeError("the first undo sent a write before the activation")
wait_until(proxy.paused.is_set, "the pause of gateway 4")
time.sleep(3)
first_undo.send_signal(signal.SIGINT)
print(f"the first undo exited with status {first_undo.wait(30)}: {Path('log').read_text()}")
cluster.run_kshard("restore", "current.backup", *flags).check_returncode()
if cluster.read_values(PREFIX) != dict.fromkeys(KEYS, "current"):
    raise RuntimeError("the second undo did not restore all keys")

cluster.processes[4].send_signal(signal.SIGCONT)
time.sleep(8)
outdated_count = list(wait_until(lambda: cluster.read_values(PREFIX), "a list").values()).count("outdated")
report_result(outdated_count == 0, "0 outdated values", str(outdated_count))
