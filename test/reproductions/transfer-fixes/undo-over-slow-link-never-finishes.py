#!/usr/bin/env python3
"""An undo restores 128 Secrets of 250 kB, through a link of 4 Mbit/s from the command to the gateway.

The transfer needs 64 s, so the undo must succeed. CONTROL=1 omits the rate limit.
"""

import os

from migration_harness import Cluster, run_etcdctl, run_test
from rate_limited_proxy import start_proxy

PREFIX, OBJECT_COUNT = "/registry/secrets/shop/", 128
VALUE_BYTES = 250_000


def test_undo() -> bool:
    cluster = Cluster()
    for index in range(OBJECT_COUNT):
        assert run_etcdctl(cluster.endpoints, "put", f"{PREFIX}{index}", value=os.urandom(VALUE_BYTES))
    assert cluster.run_kshard("backup", "before.backup") == 0
    assert run_etcdctl(cluster.endpoints, "del", PREFIX, "--prefix")
    exit_status = cluster.run_kshard("restore", "before.backup", "--namespace", "shop", endpoints=start_proxy())
    key_count = run_etcdctl(cluster.endpoints, "get", PREFIX, "--prefix", "--keys-only").get("count", 0)
    print(f"expected: exit 0 and {OBJECT_COUNT} keys; got: exit {exit_status} and {key_count} keys")
    return exit_status == 0 and key_count == OBJECT_COUNT


run_test(test_undo)
