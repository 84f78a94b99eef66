#!/usr/bin/env python3
"""One etcd follower of three is paused while `restore --to-etcd` writes Events with evenly distributed TTLs.

The control has the same pause, but no Event expires within 10 minutes.
"""

import signal
import subprocess
import threading
import time

from etcd_faults import transfer_leadership
from migration_harness import IS_CONTROL, Cluster, EtcdCluster, run_test

EVENT_COUNT = 20000


def pause_follower(etcd: EtcdCluster) -> None:
    while int(etcd.call_member(0, "maintenance/status", {})["header"]["revision"]) < 1000:
        time.sleep(0.01)
    etcd.processes[2].send_signal(signal.SIGSTOP)


def check_export() -> bool:
    etcd, cluster = EtcdCluster(3), Cluster(shard_count=2)
    transfer_leadership(etcd, 0)
    min_ttl = 600 if IS_CONTROL else 1
    subprocess.run(["put-events", cluster.endpoints, str(EVENT_COUNT), str(min_ttl), "3600"], check=True)
    if cluster.run_kshard("backup", "final.backup") != 0:
        raise RuntimeError("the backup failed")
    threading.Thread(target=pause_follower, args=(etcd,), daemon=True).start()
    flags = ["--to-etcd", "--allow-lower-revisions"]
    exit_status = cluster.run_kshard("restore", "final.backup", *flags, endpoints=etcd.endpoints)
    print(f"expected: exit 0; got: exit {exit_status}")
    return exit_status == 0


run_test(check_export)
