#!/usr/bin/env python3
"""A killed node misses the removal of shards. It must delete those that it followed, and status must name the others."""

import shutil
import time

from operator_harness import Cluster, report_result, run_command

ABSENT_NODE, REMOVED_SHARDS = 6, (1, 2, 3, 4)


def list_reported_names() -> set[str]:
    return {name for node in cluster.get_status()["nodes"] for name in node.get("removed_shard_directories", [])}


roles = dict.fromkeys((1, 2, 3), "coordinator") | dict.fromkeys((4, 5, 6), "storage") | {7: "gateway"}
cluster = Cluster(roles, shard_count=5)
cluster.start_all_nodes()
time.sleep(10)
run_command("kshard-bench", "load", "--objects=20000", f"--endpoints={cluster.endpoints}").check_returncode()
leaders = {shard["id"]: shard["leader"] for shard in cluster.get_status()["shards"]}
cluster.kill_nodes(ABSENT_NODE)
for shard in REMOVED_SHARDS:
    cluster.run_kshard("shard", "remove", shard, is_quiet=True).check_returncode()
cluster.start_nodes(ABSENT_NODE)
time.sleep(15)
paths, reported_names = list(cluster.get_data_directory(ABSENT_NODE).glob("removed-shard-*")), list_reported_names()
for path in paths:
    shutil.rmtree(path)
time.sleep(6)
is_reported = reported_names == {path.name for path in paths} and not list_reported_names()
report_result(
    is_reported and all(leaders[int(path.name.split("-")[2])] == ABSENT_NODE for path in paths),
    f"only shards that node {ABSENT_NODE} led in {leaders}",
    f"{[path.name for path in paths]}, and {reported_names} in the status",
)
