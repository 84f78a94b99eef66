#!/usr/bin/env python3
"""Pods, whose shard never failed, are moved to the successor of a recovered shard.

Their history is seconds old, so pinned reads and watches from it must continue.
CONTROL=1 moves them to a newly added shard, after the same recovery.
"""

import time

from operator_harness import (
    DISJOINT_ROLES,
    IS_CONTROL,
    Cluster,
    report_result,
    run_command,
)

PREFIX = "/registry/pods/"
KEY = PREFIX + "default/web"

cluster = Cluster(DISJOINT_ROLES)
cluster.start_all_nodes()
revision = cluster.put_key(KEY, "first")
cluster.put_key(KEY, "second")
cluster.restart_with_empty_disks(*cluster.list_replica_nodes(2)[:2])
cluster.recover_shard(2).check_returncode()
if cluster.read_values(PREFIX, "--rev", revision) != {KEY: "first"}:
    raise RuntimeError(f"revision {revision} is unreadable before the move")

if IS_CONTROL:
    cluster.run_kshard("shard", "add").check_returncode()
cluster.run_kshard("move", "pods", "--to", 4 if IS_CONTROL else 3).check_returncode()
time.sleep(3)
values = cluster.read_values(PREFIX, "--rev", revision)
watch = run_command(
    "timeout",
    5,
    "etcdctl",
    f"--endpoints={cluster.endpoints}",
    "watch",
    "--prefix",
    PREFIX,
    f"--rev={revision + 1}",
)
report_result(
    values == {KEY: "first"} and "second" in watch.stdout,
    f"the value 'first' at revision {revision}, and an event with 'second'",
    f"list {values or cluster.last_error.splitlines()[-1:]}, watch {watch.stdout!r}",
)
