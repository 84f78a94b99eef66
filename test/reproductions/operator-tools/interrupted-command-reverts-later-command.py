#!/usr/bin/env python3
"""An operator interrupts `kshard settings` at a paused gateway, repeats it, and later raises the retention for an undo.

The gateway then continues. In the control, the first command is not interrupted, and retries by itself.
"""

import signal
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, start_process, wait_until
from pausing_proxy import PausingProxy
from private_state import isolate_state

isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.run_kshard("status", "--wait-until-safe=60s", is_quiet=True).check_returncode()
proxy = PausingProxy(cluster.processes[4], cluster.get_endpoint(4), b"settings")
cluster.endpoints = f"{cluster.get_endpoint(5)},{cluster.get_endpoint(6)}"
arguments = ["settings", "--min-retention=0s"]
first_command = start_process(["kshard", *arguments, f"--endpoints={proxy.endpoint},{cluster.endpoints}"], Path("log"))
wait_until(proxy.paused.is_set, "the pause of gateway 4")
time.sleep(3)
if not IS_CONTROL:
    first_command.send_signal(signal.SIGINT)
print(f"the first command exited with status {first_command.wait(30)}: {Path('log').read_text()}")
cluster.run_kshard(*arguments).check_returncode()
cluster.run_kshard("settings", "--min-retention=2h").check_returncode()

revision = cluster.put_key("/registry/secrets/shop/password", "correct")
cluster.run_etcdctl("del", "/registry/secrets/shop/password")
start_process(["etcdctl", "--endpoints", cluster.endpoints, "compact", cluster.put_key("/x", "x")], Path("log")).wait()
cluster.run_kshard("backup", "first.backup", "--revision", revision).check_returncode()

cluster.processes[4].send_signal(signal.SIGCONT)
time.sleep(8)
retention = cluster.run_kshard("settings").stdout.split()[1]
exit_status = cluster.run_kshard("backup", "second.backup", "--revision", revision).returncode
report_result((retention, exit_status) == ("2h0m0s", 0), "2h0m0s and exit 0", f"{retention} and exit {exit_status}")
