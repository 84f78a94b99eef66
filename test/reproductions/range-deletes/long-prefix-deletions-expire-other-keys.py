#!/usr/bin/env python3
"""40 range deletes with prefixes of 4 KB must not expire past reads of other keys.

CONTROL=1 uses prefixes of about 50 bytes.
"""

from operator_harness import IS_CONTROL, Cluster, report_result

cluster = Cluster({1: "coordinator, storage, gateway"}, replica_count=1)
cluster.start_all_nodes()
revisions = []
for resource in ["configmaps", "secrets"] * 20:
    prefix = f"/registry/{resource}/default/" + "k" * (20 if IS_CONTROL else 4000)
    cluster.put_key(prefix + "1", "value")
    revisions.append(cluster.put_key("/registry/pods/default/web", "pod"))
    assert cluster.run_etcdctl("del", "--prefix", prefix)
expired_count = sum(
    cluster.read_values("/registry/pods/", f"--rev={revision}") is None and "compacted" in cluster.last_error
    for revision in revisions
)
report_result(expired_count == 0, "0 expired lists of pods", str(expired_count))
