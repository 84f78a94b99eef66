#!/usr/bin/env python3
"""`backup --skip-unreachable` reads 8 healthy shards of 4 MB each, through a link of 4 Mbit/s.

The file must have all objects, or the command must fail. CONTROL=1 omits the rate limit.
"""

import os
import subprocess

from migration_harness import PROGRAM, Cluster, run_etcdctl, run_test
from rate_limited_proxy import start_proxy

SHARD_COUNT, OBJECTS_PER_SHARD, VALUE_BYTES = 8, 16, 250_000


def test_partial_backup() -> bool:
    cluster, endpoint = Cluster(), start_proxy()
    for shard in range(1, SHARD_COUNT + 1):
        prefix = f"/registry/secrets/namespace-{shard}/"
        assert cluster.run_kshard("move", prefix, "--to", str(shard)) == 0
        for index in range(OBJECTS_PER_SHARD):
            assert run_etcdctl(
                cluster.endpoints,
                "put",
                f"{prefix}{index}",
                value=os.urandom(VALUE_BYTES),
            )
    if cluster.run_kshard("backup", "partial.backup", "--skip-unreachable", endpoints=endpoint) != 0:
        return True
    assert cluster.run_kshard("backup", "complete.backup", endpoints=endpoint) == 0
    result = subprocess.check_output([PROGRAM, "restore", "partial.backup", "--verify-only"], text=True)
    print(f"expected: {SHARD_COUNT * OBJECTS_PER_SHARD} objects in partial.backup; got: {result}")
    return f" {SHARD_COUNT * OBJECTS_PER_SHARD} objects" in result


run_test(test_partial_backup)
