#!/usr/bin/env python3
"""The operator goes back to former disks that never met the recovered cluster, with a plan from another machine.

Revisions must rise. CONTROL=1 passes --min-revision, as docs/recovery.md requires.
"""

import json
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result
from private_state import isolate_state

KEY, LOST_NODES = "/registry/pods/default/a", (2, 3, 5, 6)
REVISION_JUMP, REVISIONS_PER_SECOND, CLOCK_OFFSET = 1 << 40, 2_000_000, 30


def recover_and_write(*flags: str) -> int:
    """Returns the revision of the write, and stops the cluster."""
    cluster.recover_catalog(*flags)
    cluster.start_all_nodes()
    revision = cluster.put_key(KEY, "value")
    time.sleep(1)
    cluster.kill_nodes(*SAMPLE_ROLES)
    return revision


isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.put_key(KEY, "value")
cluster.kill_nodes(*SAMPLE_ROLES)
recover_and_write()

# The clock gains one REVISION_JUMP on a cluster every 6.4 days. The edited record shortens that wait to CLOCK_OFFSET.
records_path = Path.home() / "kshard/revision-floors"
record = json.loads(records_path.read_text())
record["floor"] += REVISION_JUMP + CLOCK_OFFSET * REVISIONS_PER_SECOND
records_path.write_text(json.dumps(record))
recover_and_write()

cluster.detach_disks("former", *LOST_NODES)
seen_revision = recover_and_write()
time.sleep(CLOCK_OFFSET + 5)
cluster.erase_disks(1, 4)
cluster.attach_disks("former", *LOST_NODES)
records_path.unlink()
new_revision = recover_and_write(*([f"--min-revision={seen_revision}"] if IS_CONTROL else []))
report_result(new_revision > seen_revision, f"a revision above {seen_revision}", str(new_revision))
