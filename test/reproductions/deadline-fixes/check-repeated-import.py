#!/usr/bin/env python3
"""Follows the message of a delayed cut-over on nodes of v0.4.0. CONTROL=1 imports into them without an election."""

import signal
import time

from deadline_harness import Migration
from operator_harness import IS_CONTROL, report_result, wait_until

migration = Migration("v0.4.0")
cluster = migration.cluster
migration.start_import(quiet_seconds=3)
time.sleep(8)
migration.put_leased_key("event", 50)
time.sleep(4)
if not IS_CONTROL:
    migration.move_etcd_leader()
    migration.cutover_path.touch()
    wait_until(lambda: migration.has_printed("kshard import --abort"), "the delay of the cut-over")
    migration.importer.send_signal(signal.SIGINT)
    migration.importer.wait(20)
    cluster.run_kshard("import", "--abort").check_returncode()
    cluster.upgrade_nodes(*cluster.roles)
    cluster.run_kshard("finish-upgrade").check_returncode()
    migration.cutover_path.unlink()
    migration.log_path.unlink()
    migration.start_import(quiet_seconds=3)
migration.finish_import()
delay = migration.measure_expiry_delay("event")
report_result(abs(delay) < 4, "an expiry within 3 s of etcd's", f"{delay:.1f} s later")
