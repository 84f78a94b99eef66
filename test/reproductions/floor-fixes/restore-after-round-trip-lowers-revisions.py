#!/usr/bin/env python3
"""N571: one user returns to etcd, imports it again, restores that cluster, and then restores the first backup.

RECOVER=1 replaces the first restore by a catalog recovery. CONTROL=1 omits it.
"""

import os
import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES
from revision_checks import KEY, check_successor
from round_trip import BACKUP_PATH, export_and_import, replace_from_new_backup, restore_backup, save_initial_backup

save_initial_backup()
cluster = export_and_import()
if not IS_CONTROL and os.environ.get("RECOVER"):
    time.sleep(3)  # The shards must record the end of the import.
    cluster.kill_nodes(*SAMPLE_ROLES)
    cluster.erase_disks(1, 2, 3)
    cluster.recover_catalog()
    cluster.start_program("kshard", *SAMPLE_ROLES)
elif not IS_CONTROL:
    cluster = replace_from_new_backup(cluster)
seen_revision = cluster.put_key(KEY, "after the import")
cluster.kill_nodes(*SAMPLE_ROLES)
check_successor(restore_backup(BACKUP_PATH), seen_revision)
