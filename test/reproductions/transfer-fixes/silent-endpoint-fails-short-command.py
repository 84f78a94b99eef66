#!/usr/bin/env python3
"""The last of three endpoints is paused. `status --command-timeout 1s` must succeed. CONTROL=1 omits that endpoint."""

import signal
import time

from migration_harness import IS_CONTROL, Cluster, run_test


def test_status() -> bool:
    cluster = Cluster()
    cluster.processes[3].send_signal(signal.SIGSTOP)
    time.sleep(6)
    endpoints = cluster.endpoints.rpartition(",")[0] if IS_CONTROL else cluster.endpoints
    return cluster.run_kshard("status", "--command-timeout=1s", endpoints=endpoints) == 0


run_test(test_status)
