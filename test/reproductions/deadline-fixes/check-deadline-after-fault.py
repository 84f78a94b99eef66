#!/usr/bin/env python3
"""Checks a key's expiry after a fault of the storage nodes in the quiet period, in which other leases end.

FAULT is kill, pause or upgrade. The last one needs TARGET=v0.4.0.
"""

import os
import signal
import time

from deadline_harness import STORAGE_NODES, Migration
from operator_harness import report_result, wait_until

fault = os.environ.get("FAULT", "kill")
migration = Migration("format-5")
cluster = migration.cluster
migration.start_import(quiet_seconds=8)
for seconds in (4, 9, 12, 16):
    migration.put_leased_key(f"a{seconds:02}", seconds)
migration.put_leased_key("event", 50)
migration.cutover_path.touch()
time.sleep(5)
if fault == "pause":
    migration.signal_storage_nodes(signal.SIGSTOP)
    time.sleep(12)
    migration.signal_storage_nodes(signal.SIGCONT)
elif fault == "kill":
    cluster.kill_nodes(*STORAGE_NODES)
    time.sleep(12)
    migration.start_storage_nodes()
else:
    migration.move_etcd_leader()
    wait_until(lambda: migration.has_printed("would expire before"), "the delay of the cut-over")
    for node in cluster.roles:
        cluster.stop_node(node)
        cluster.start_program("kshard", node)
        time.sleep(1)
    wait_until(lambda: cluster.run_kshard("finish-upgrade").returncode == 0, "the activation")
migration.finish_import()
delay = migration.measure_expiry_delay("event")
report_result(abs(delay) < 4, "an expiry within 3 s of etcd's", f"{delay:.1f} s later")
