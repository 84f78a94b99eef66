#!/usr/bin/env python3
"""A Service is deleted after the backup, and another one gets its cluster IP. Then all keys are restored with --overwrite.

The API server must keep refusing a third Service with that address. CONTROL=1 omits --overwrite.
"""

import time

from api_server import run_kubectl, start_api_server
from migration_harness import IS_CONTROL, Cluster, run_test


def create_service(name: str) -> bool:
    specification = {"clusterIP": "10.0.0.51", "ports": [{"port": 80}]}
    body = {
        "apiVersion": "v1",
        "kind": "Service",
        "metadata": {"name": name},
        "spec": specification,
    }
    return bool(run_kubectl("create", "--filename=-", "--validate=false", body=body))


def test_address_stays_allocated() -> bool:
    cluster = Cluster()
    start_api_server(cluster.endpoints)
    assert create_service("deleted")
    assert cluster.run_kshard("backup", "before.backup") == 0
    assert run_kubectl("delete", "service", "deleted")
    assert create_service("live")
    cluster.run_kshard(
        "restore",
        "before.backup",
        "--prefix=/registry/",
        f"--overwrite={not IS_CONTROL}",
    )
    deadline = time.monotonic() + 100
    while time.monotonic() < deadline:
        if create_service("duplicate"):
            print(f"expected: one Service with 10.0.0.51; got:\n{run_kubectl('get', 'services')}")
            return False
        time.sleep(5)
    return True


run_test(test_address_stays_allocated)
