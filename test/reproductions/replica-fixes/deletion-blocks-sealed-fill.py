#!/usr/bin/env python3
"""A shard is lost during a committed range delete. `recover shard --backup` is interrupted after its last write.

After a catalog recovery, the repeated command must succeed. CONTROL=1 omits the catalog recovery.
"""

import fcntl
import os
import subprocess
import time

from deletion_client import build_deletion_client
from deletion_cluster import DeletionCluster
from operator_harness import DISJOINT_ROLES, IS_CONTROL, find_confirmation, report_result, wait_until
from private_state import isolate_state

PREFIX, LOST_COORDINATORS = "/registry/events/default/", (9, 10)

build_deletion_client()
isolate_state()
cluster = DeletionCluster({**DISJOINT_ROLES, **dict.fromkeys(LOST_COORDINATORS, "coordinator")})
cluster.start_all_nodes()
cluster.load_keys(PREFIX, 15_000)
cluster.load_keys("/registry/events/other/", 100)
cluster.run_kshard("backup", "kshard.backup").check_returncode()
lost_nodes = cluster.list_replica_nodes(2)
cluster.start_deletion(PREFIX).kill()
cluster.kill_nodes(*lost_nodes)
time.sleep(8)

arguments = ["recover", "shard", "2", "--backup=kshard.backup"]
confirmation = wait_until(lambda: find_confirmation(cluster.run_kshard(*arguments, is_quiet=True)), "a plan")
# A full pipe blocks the command at its first output, which follows the verification.
_, write_descriptor = os.pipe()
os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
command = ["kshard", *arguments, "--confirm", confirmation, "--endpoints", cluster.endpoints]
subprocess.run(["timeout", "--signal=KILL", "20", *command], stdout=write_descriptor, check=False)

if not IS_CONTROL:
    cluster.kill_nodes(*cluster.processes)
    cluster.erase_disks(*LOST_COORDINATORS, *lost_nodes)
    cluster.recover_catalog()
    cluster.start_all_nodes()
exit_status = cluster.recover_shard(2, "--backup=kshard.backup").returncode
if exit_status != 0:
    cluster.recover_shard(2, "--empty").check_returncode()
key_count = cluster.count_keys("/registry/events/")
report_result((exit_status, key_count) == (0, 100), "exit status 0 and 100 keys", f"{exit_status} and {key_count}")
