#!/usr/bin/env python3
"""Pauses nodes repeatedly during a cut-over that follows an election in etcd, and compares the expiry times.

Usage: check-cutover-under-pauses.py PAUSE_SECONDS RUN_SECONDS NODE...
"""

import signal
import sys
import threading
import time

from deadline_harness import Migration
from operator_harness import report_result

migration = Migration("format-5")


def pause_nodes() -> None:
    while not migration.has_printed("opening the cluster"):
        for signal_number, seconds in ((signal.SIGSTOP, sys.argv[1]), (signal.SIGCONT, sys.argv[2])):
            for node in sys.argv[3:]:
                migration.cluster.processes[int(node)].send_signal(signal_number)
            time.sleep(float(seconds))


migration.put_leased_key("before-election", 60)
migration.start_import(quiet_seconds=3)
time.sleep(5)
migration.move_etcd_leader()
migration.put_leased_key("after-election", 3600)
time.sleep(1)
threading.Thread(target=pause_nodes, daemon=True).start()
migration.finish_import()
delay = migration.measure_expiry_delay("before-election")
report_result(-1 < delay < 4, "an expiry within 3 s after etcd's", f"{delay:.1f} s later")
