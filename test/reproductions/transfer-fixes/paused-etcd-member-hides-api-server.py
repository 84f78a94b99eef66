#!/usr/bin/env python3
"""An idle API server with all three etcd endpoints still runs at the cut-over, when one etcd follower hangs (up to 4 times).

--source-endpoints names the two other members, or all with ALL_ENDPOINTS=1. The import must keep waiting.
CONTROL=1 omits the pause.
"""

import contextlib
import os
import signal
import subprocess
import time

from api_server import run_kubectl, start_api_server
from migration_harness import (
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
    if not os.environ.get("ALL_ENDPOINTS"):
        source.endpoints = ",".join(url for index, url in enumerate(source.client_urls) if index != follower)
    running_import = RunningImport(source, target)
    running_import.cutover_file.touch()
    for _ in range(1 if IS_CONTROL else 4):
        time.sleep(35)
        assert running_import.process.poll() is None or not IS_CONTROL
        if not IS_CONTROL:
            print("pausing the follower")
            source.processes[follower].send_signal(signal.SIGSTOP)
        with contextlib.suppress(subprocess.TimeoutExpired):
            running_import.process.wait(timeout=30)
            break
        source.processes[follower].send_signal(signal.SIGCONT)
    exit_status = running_import.process.poll()
    print(running_import.log_path.read_text())
    if exit_status != 0:
        return True
    wait_until(
        lambda: run_kubectl("create", "namespace", f"late-{time.time_ns()}"),
        "a write",
        timeout=180,
    )
    key_count = run_etcdctl(target.endpoints, "get", "/registry/namespaces/late-", "--prefix").get("count", 0)
    print(f"expected: the import waits; got: exit 0, then an acknowledged Namespace, of which kshard has {key_count}")
    return False


run_test(test_api_server_detection)
