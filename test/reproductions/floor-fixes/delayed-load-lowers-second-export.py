#!/usr/bin/env python3
"""N572: the sequence of N552, with 30 s between steps 2 and 4 of the first return to etcd. CONTROL=1 omits that delay."""

from export_steps import export_backup
from operator_harness import IS_CONTROL, SAMPLE_ROLES
from revision_checks import KEY, check_successor
from round_trip import BACKUP_PATH, export_and_import, replace_from_new_backup, save_initial_backup

save_initial_backup()
cluster = replace_from_new_backup(export_and_import(0 if IS_CONTROL else 30))
seen_revision = cluster.put_key(KEY, "after the restore")
cluster.kill_nodes(*SAMPLE_ROLES)
check_successor(export_backup(BACKUP_PATH), seen_revision)
