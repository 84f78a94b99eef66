#!/usr/bin/env python3
"""N481: the import's own moves remove the gaps of earlier restarts, so all of etcd's history expires.

etcd is at 1.5 * 2^20 and has TYPE_COUNT types of 17,000 keys.
The empty cluster has had one rolling restart of its coordinators.
The control has no type but namespaces.
"""

import os

from import_harness import NAMESPACE_KEY, Migration
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result
from upgrade_cluster import UpgradeCluster

cluster = UpgradeCluster(SAMPLE_ROLES, shard_count=int(os.environ.get("SHARD_COUNT", "8")))
cluster.start_program("kshard", *cluster.roles)
cluster.wait_until_ready()
for node in range(1, 1 + int(os.environ.get("RESTART_COUNT", "3"))):
    cluster.upgrade_nodes(node)
    print(f"after the restart of node {node}:", cluster.run_etcdctl("get", NAMESPACE_KEY))
migration = Migration(cluster, 3 << 19)
for index in range(0 if IS_CONTROL else int(os.environ.get("TYPE_COUNT", "4"))):
    migration.create_source_keys(f"/registry/type{index:02}s/default/", 17000)
migration.start_import()
revision = migration.source.put_key(NAMESPACE_KEY, "changed")
migration.source.put_key(NAMESPACE_KEY, "last")
migration.finish_import()
is_resumed = migration.can_resume_watch(revision)
print("next revision:", cluster.put_key(NAMESPACE_KEY, "new"))
report_result(is_resumed, f"the events from revision {revision}", "events" if is_resumed else "an expiry")
