#!/usr/bin/env python3
"""N502: before format version 5, a key that would not expire early delays the cut-over.

An election in etcd extends the lease by about 4 s, and an outage of the shard extends the deadline by over 12 s.
TRIGGER=rewrite instead renews the lease, and writes the key again after the lease's first expiry.
CONTROL=1 omits the election, or writes the key with a new lease.
"""

import os
import time

from deadline_harness import EVENT_PREFIX, STORAGE_NODES, Migration
from operator_harness import IS_CONTROL, report_result, wait_until

MESSAGE = "would expire before"
migration = Migration("format-4")
migration.start_import(quiet_seconds=3)
if os.environ.get("TRIGGER") == "rewrite":
    lease = migration.put_leased_key("event", 15)
    for _ in range(3):
        time.sleep(6)
        migration.source.run_etcdctl("lease", "keep-alive", "--once", f"{lease:x}")
    migration.source.run_etcdctl("put", EVENT_PREFIX + "event", "value", f"--lease={lease:x}")
    if IS_CONTROL:
        migration.put_leased_key("event", 15)
else:
    migration.put_leased_key("event", 45)
    time.sleep(4)
    if not IS_CONTROL:
        migration.move_etcd_leader()
    migration.cluster.kill_nodes(*STORAGE_NODES)
    time.sleep(12)
    migration.start_storage_nodes()
    time.sleep(3)
migration.cutover_path.touch()
wait_until(lambda: migration.has_printed(MESSAGE) or migration.importer.poll() is not None, "the cut-over or its delay")
if migration.has_printed(MESSAGE):
    report_result(False, "a cut-over", migration.log_path.read_text())
migration.finish_import()
delay = migration.measure_expiry_delay("event")
report_result(delay > -3, "no early expiry", f"an expiry {delay:.1f} s after etcd's")
