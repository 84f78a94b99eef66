#!/usr/bin/env python3
"""A Secret is deleted by mistake, and the shard of Events and Leases is then recovered.

The Secret's shard has its history, so a past backup must save it, at least as a partial one.
CONTROL=1 omits the recovery, and leaves the shard without a majority.
"""

from operator_harness import (
    DISJOINT_ROLES,
    IS_CONTROL,
    Cluster,
    report_result,
    wait_until,
)

KEY = "/registry/secrets/shop/token"

cluster = Cluster(DISJOINT_ROLES)
cluster.start_all_nodes()
revision = cluster.put_key(KEY, "secret")
wait_until(lambda: cluster.run_etcdctl("del", KEY), "the deletion")
cluster.restart_with_empty_disks(*cluster.list_replica_nodes(2)[:2])
if not IS_CONTROL:
    cluster.recover_shard(2).check_returncode()
if cluster.read_values(KEY, "--rev", revision) != {KEY: "secret"}:
    raise RuntimeError(f"{KEY} is unreadable at revision {revision}")
result = cluster.run_kshard("backup", "past.backup", f"--revision={revision}", "--skip-unreachable")
report_result(result.returncode == 0, "exit status 0", f"exit status {result.returncode}")
