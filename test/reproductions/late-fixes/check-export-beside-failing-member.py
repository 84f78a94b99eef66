#!/usr/bin/env python3
"""`restore --to-etcd` must write all objects although one etcd member of three fails during the copy.

FAULT is stall, pause or kill. MEMBER is 0 for the leader. The member recovers after FAULT_SECONDS. The control has no fault.
"""

import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from etcd_faults import stall_disk, transfer_leadership
from migration_harness import (
    IS_CONTROL,
    PROGRAM,
    Cluster,
    EtcdCluster,
    run_etcdctl,
    run_test,
    start_process,
    wait_until,
)

FAULT, MEMBER = os.environ.get("FAULT", "pause"), int(os.environ.get("MEMBER", "0"))


def count_objects(endpoints: str) -> int:
    return int(
        (run_etcdctl(endpoints, "get", "/registry/", "--prefix", "--limit=1", "--keys-only") or {}).get("count", 0)
    )


def inject_fault(etcd: EtcdCluster) -> None:
    duration = float(os.environ.get("FAULT_SECONDS", "12"))
    if FAULT == "stall":
        tracer = stall_disk(etcd, MEMBER)
        time.sleep(duration)
        tracer.kill()
    elif FAULT == "pause":
        etcd.processes[MEMBER].send_signal(signal.SIGSTOP)
        time.sleep(duration)
        etcd.processes[MEMBER].send_signal(signal.SIGCONT)
    else:
        etcd.processes[MEMBER].kill()
        time.sleep(duration)
        etcd.start_member(MEMBER)


def check_export() -> bool:
    etcd, cluster = EtcdCluster(3), Cluster(shard_count=2)
    transfer_leadership(etcd, 0)
    load_command = ["kshard-bench", "load", "--endpoints", cluster.endpoints, "--objects=40000", "--value-size=500"]
    subprocess.run(load_command, capture_output=True, check=True)
    if cluster.run_kshard("backup", "final.backup") != 0:
        raise RuntimeError("the backup failed")
    flags = ["--to-etcd", "--allow-lower-revisions", f"--endpoints={etcd.endpoints}"]
    start_time = time.monotonic()
    process = start_process([PROGRAM, "restore", "final.backup", *flags], Path("log"))
    wait_until(lambda: count_objects(etcd.client_urls[1]), "the first object")
    if not IS_CONTROL:
        threading.Thread(target=inject_fault, args=(etcd,), daemon=True).start()
    process.wait(150)
    duration = time.monotonic() - start_time
    expected_count, actual_count = count_objects(cluster.endpoints), count_objects(etcd.client_urls[1])
    print(Path("log").read_text()[-400:])
    print(
        f"expected: exit 0 and {expected_count} objects; got: exit {process.returncode} after {duration:.0f} s and {actual_count}"
    )
    return process.returncode == 0 and actual_count == expected_count


run_test(check_export)
