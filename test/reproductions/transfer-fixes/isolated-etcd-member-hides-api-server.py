#!/usr/bin/env python3
"""An idle API server with all three etcd endpoints still runs at the cut-over, and a follower is cut off from its peers.

The import must keep waiting for 240 s. The failure is probabilistic. CONTROL=1 omits the partition.
"""

import random
import subprocess
import time

from api_server import run_kubectl, start_api_server
from migration_harness import (
    FIRST_ETCD_USER_ID,
    IS_CONTROL,
    Cluster,
    EtcdCluster,
    RunningImport,
    run_etcdctl,
    run_test,
    wait_until,
)


def test_api_server_detection() -> bool:
    source, target = EtcdCluster(3), Cluster()
    start_api_server(source.endpoints)
    statuses = [source.call_member(index, "maintenance/status", {}) for index in range(3)]
    follower = next(index for index, status in enumerate(statuses) if status["leader"] != status["header"]["member_id"])
    running_import = RunningImport(source, target)
    running_import.cutover_file.touch()
    time.sleep(random.uniform(2, 12))
    rules = "add table ip test\nadd chain ip test output { type filter hook output priority 0; }\n"
    for field in () if IS_CONTROL else ("sport", "dport"):
        rules += f"add rule ip test output meta skuid {FIRST_ETCD_USER_ID + follower} tcp {field} 22000-22002 drop\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    start_time = write_time = time.monotonic()
    last_revision, write_intervals = "", []
    while time.monotonic() - start_time < 240 and running_import.process.poll() is None:
        revision = source.call_member((follower + 1) % 3, "maintenance/status", {})["header"]["revision"]
        if revision != last_revision:
            write_intervals.append(round(time.monotonic() - write_time))
            last_revision, write_time = revision, time.monotonic()
        time.sleep(0.3)
    print(running_import.log_path.read_text())
    print(f"seconds between writes: {write_intervals}, then {time.monotonic() - write_time:.0f}")
    assert running_import.process.poll() in (None, 0), "the import failed"
    if running_import.process.poll() is None:
        return True
    wait_until(lambda: run_kubectl("create", "namespace", f"late-{time.time_ns()}"), "a write", timeout=180)
    key_count = run_etcdctl(target.endpoints, "get", "/registry/namespaces/late-", "--prefix").get("count", 0)
    print(f"expected: the import waits; got: exit 0, then an acknowledged Namespace, of which kshard has {key_count}")
    return False


run_test(test_api_server_detection)
