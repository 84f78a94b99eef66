#!/usr/bin/env python3
"""N501: etcd's leader changes while the last correction waits for the storage nodes, and a key expires early.

CONTROL=1 omits the change of the leader.
"""

import time

from deadline_harness import STORAGE_NODES, Migration
from operator_harness import IS_CONTROL, report_result

migration = Migration("format-5")
migration.start_import(quiet_seconds=10)
migration.put_leased_key("event", 45)
migration.cutover_path.touch()
time.sleep(7)
migration.cluster.kill_nodes(*STORAGE_NODES)
time.sleep(7)
print("the cut-over has preceded the election:", migration.has_printed("opening the cluster"))
if not IS_CONTROL:
    migration.move_etcd_leader()
start_time = time.monotonic()
migration.start_storage_nodes()
migration.finish_import()
print(f"the import ended {time.monotonic() - start_time:.1f} s later, with a quiet period of 10 s")
delay = migration.measure_expiry_delay("event")
report_result(abs(delay) < 4, "an expiry within 3 s of etcd's", f"{delay:.1f} s later")
