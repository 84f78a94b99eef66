#!/usr/bin/env python3
"""One etcd follower of three is cut off from its peers while an import of 200,000 keys follows etcd.

The cut-over, during which all API servers are stopped, must take about 15 s. CONTROL=1 omits the partition.
"""

import subprocess
import time

from migration_harness import (
    FIRST_ETCD_USER_ID,
    IS_CONTROL,
    Cluster,
    EtcdCluster,
    RunningImport,
    encode_text,
    run_test,
)

KEY_COUNT, BATCH_SIZE, MAX_CUTOVER_SECONDS = 200_000, 125, 35


def isolate_follower(source: EtcdCluster) -> None:
    statuses = [source.call_member(index, "maintenance/status", {}) for index in range(3)]
    follower = next(index for index, status in enumerate(statuses) if status["leader"] != status["header"]["member_id"])
    rules = "add table ip test\nadd chain ip test output { type filter hook output priority 0; }\n"
    for field in ("sport", "dport"):
        rules += f"add rule ip test output meta skuid {FIRST_ETCD_USER_ID + follower} tcp {field} 22000-22002 drop\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def test_cutover_duration() -> bool:
    source, target = EtcdCluster(3), Cluster()
    for start in range(0, KEY_COUNT, BATCH_SIZE):
        keys = [encode_text(f"/registry/namespaces/{index:07}") for index in range(start, start + BATCH_SIZE)]
        source.call_member(
            0,
            "kv/txn",
            {"success": [{"request_put": {"key": key, "value": key}} for key in keys]},
        )
    running_import = RunningImport(source, target)
    if not IS_CONTROL:
        isolate_follower(source)
    time.sleep(10)
    statuses = [source.call_member(index, "maintenance/status", {}) for index in range(3)]
    leader = next(
        index for index, status in enumerate(statuses) if status.get("leader") == status["header"]["member_id"]
    )
    source.call_member(leader, "kv/put", {"key": encode_text("/registry/namespaces/last-write")})
    start_time = time.monotonic()
    exit_status = running_import.finish_cutover()
    duration = time.monotonic() - start_time
    print(f"expected: exit 0 within {MAX_CUTOVER_SECONDS} s; got: exit {exit_status} after {duration:.1f} s")
    return exit_status == 0 and duration <= MAX_CUTOVER_SECONDS


run_test(test_cutover_duration)
