#!/usr/bin/env python3
"""N573: a load into etcd fails its verification because a client writes. The same user then restores the backup.

REPEAT=1 repeats the load from step 3 instead. With CONTROL=1, the client writes only after the load.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from export_steps import start_cluster
from operator_harness import IS_CONTROL, SAMPLE_ROLES, started_processes
from revision_checks import KEY, check_successor
from round_trip import BACKUP_PATH, ETCD, delete_etcd, load_backup, read_bump_revision, restore_backup, start_etcd

cluster = start_cluster("kshard")
for index in range(60):  # The load must outlast the start of etcdctl.
    cluster.put_key(f"{KEY}-{index}", "x" * 1_000_000)
cluster.run_kshard("backup", BACKUP_PATH).check_returncode()
cluster.kill_nodes(*SAMPLE_ROLES)

bump_revision = read_bump_revision()
etcd_process = start_etcd(bump_revision)
ETCD.read_values(KEY)
watcher = subprocess.Popen(["etcdctl", "watch", KEY, "--prefix", "--endpoints", ETCD.endpoints], stdout=subprocess.PIPE)
started_processes.append(watcher)
time.sleep(1)
with ThreadPoolExecutor() as executor:
    load = executor.submit(load_backup)
    if IS_CONTROL:
        load.result().check_returncode()
    elif watcher.stdout:
        watcher.stdout.readline()
    watcher.kill()
    seen_revision = max(ETCD.put_key(KEY, "from another client") for _ in range(20))
if not IS_CONTROL and "stop its other clients" not in load.result().stdout:
    raise RuntimeError("the load has not detected the client's puts")
delete_etcd(etcd_process)

if not os.environ.get("REPEAT"):
    check_successor(restore_backup(BACKUP_PATH), seen_revision)
start_etcd(read_bump_revision() if IS_CONTROL else bump_revision)
load_backup().check_returncode()
check_successor(ETCD, seen_revision)
