#!/usr/bin/env python3
"""A follower outside --source-endpoints is up for 10 s and down for 10 s, in turn. No client writes.

The cut-over must end within 120 s; the documented maximum is 15 s plus 60 s. CONTROL=1 leaves the follower down.
"""

import time

from migration_harness import IS_CONTROL, Cluster, EtcdCluster, RunningImport, run_etcdctl, run_test


def test_cutover_ends() -> bool:
    source, target = EtcdCluster(3), Cluster()
    statuses = [source.call_member(index, "maintenance/status", {}) for index in range(3)]
    follower = next(index for index, status in enumerate(statuses) if status["leader"] != status["header"]["member_id"])
    source.endpoints = ",".join(url for index, url in enumerate(source.client_urls) if index != follower)
    assert run_etcdctl(source.endpoints, "put", "/registry/namespaces/shop", "first")
    running_import = RunningImport(source, target)
    time.sleep(3)
    assert run_etcdctl(source.endpoints, "put", "/registry/namespaces/shop", "last")
    running_import.cutover_file.touch()
    deadline = time.monotonic() + 120
    while running_import.process.poll() is None and time.monotonic() < deadline:
        time.sleep(10)
        source.processes[follower].kill()
        time.sleep(10)
        if not IS_CONTROL:
            source.start_member(follower)
    print(running_import.log_path.read_text())
    print(f"expected: exit status 0; got: {running_import.process.poll()}")
    return running_import.process.poll() == 0


run_test(test_cutover_ends)
