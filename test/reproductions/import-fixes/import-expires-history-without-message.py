#!/usr/bin/env python3
"""N482: if etcd passes a multiple of 2^20 after `ready for the cut-over`, history expires without the message.

The empty cluster has had a rolling restart of its coordinators. In the control, etcd stays below 2 * 2^20.
"""

from import_harness import NAMESPACE_KEY, Migration
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result
from upgrade_cluster import UpgradeCluster

cluster = UpgradeCluster(SAMPLE_ROLES)
cluster.start_program("kshard", *cluster.roles)
cluster.wait_until_ready()
cluster.upgrade_nodes(1, 2, 3)
migration = Migration(cluster, (2 << 20) - (1000 if IS_CONTROL else 15))
migration.start_import()
revisions = [migration.source.put_key(NAMESPACE_KEY, f"value-{index}") for index in range(20)]
has_message = "will expire" in migration.finish_import()
is_resumed = migration.can_resume_watch(revisions[1])
report_result(is_resumed or has_message, "the events or a message", f"{is_resumed=}, {has_message=}")
