#!/usr/bin/env python3
"""N531: etcd's leader changes while the last correction waits for the storage nodes, which return a quiet period later.

CONTROL=1 starts the storage nodes directly after the election, as in N501.
"""

import time

from deadline_harness import STORAGE_NODES, Migration
from operator_harness import IS_CONTROL, report_result

QUIET_SECONDS = 15

migration = Migration("format-5")
migration.start_import(QUIET_SECONDS)
migration.put_leased_key("event", 70)
migration.cutover_path.touch()
time.sleep(QUIET_SECONDS - 3)
migration.cluster.kill_nodes(*STORAGE_NODES)
time.sleep(7)
if migration.has_printed("opening the cluster"):
    raise RuntimeError("the cut-over has preceded the election")
migration.move_etcd_leader()
if not IS_CONTROL:
    time.sleep(QUIET_SECONDS + 3)
migration.start_storage_nodes()
migration.finish_import()
delay = migration.measure_expiry_delay("event")
report_result(abs(delay) < 4, "an expiry within 3 s of etcd's", f"{delay:.1f} s later")
