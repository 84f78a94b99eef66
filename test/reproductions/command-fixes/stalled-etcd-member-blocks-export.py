#!/usr/bin/env python3
"""The disk of one etcd follower of three stalls while `restore --to-etcd` writes Events with 120 different TTLs.

The control kills that follower instead.
"""

import subprocess
import time
from pathlib import Path

from etcd_faults import stall_disk, transfer_leadership
from migration_harness import IS_CONTROL, PROGRAM, Cluster, EtcdCluster, run_etcdctl, run_test, start_process

EVENT_COUNT = 120
TIMEOUT = 200


def check_export() -> bool:
    etcd, cluster = EtcdCluster(3), Cluster(shard_count=2)
    transfer_leadership(etcd, 0)
    for index in range(EVENT_COUNT):
        lease_id = run_etcdctl(cluster.endpoints, "lease", "grant", str(600 + 25 * index))["ID"]
        run_etcdctl(cluster.endpoints, "put", f"/registry/events/default/{index}", "value", f"--lease={lease_id:x}")
    if cluster.run_kshard("backup", "final.backup") != 0:
        raise RuntimeError("the backup failed")
    if IS_CONTROL:
        etcd.processes[2].kill()
    else:
        stall_disk(etcd, 2)
    flags = ["--to-etcd", "--allow-lower-revisions", f"--endpoints={etcd.endpoints}"]
    start_time = time.monotonic()
    process = start_process([PROGRAM, "restore", "final.backup", *flags], Path("log"))
    try:
        outcome = f"exit {process.wait(TIMEOUT)}"
    except subprocess.TimeoutExpired:
        outcome = "no exit"
    duration = time.monotonic() - start_time
    event_count = run_etcdctl(etcd.client_urls[0], "get", "/registry/events/", "--prefix").get("count", 0)
    print(Path("log").read_text()[-600:])
    print(f"expected: exit 0 and {EVENT_COUNT} Events; got: {outcome} after {duration:.0f} s and {event_count} Events")
    return process.returncode == 0 and event_count == EVENT_COUNT


run_test(check_export)
