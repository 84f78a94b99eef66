#!/usr/bin/env python3
"""The disk of the etcd follower that serves the import's watch stalls. The other two members are healthy.

The control stalls the other follower. With SECRET_COUNT=0, its cut-over takes over 8 minutes.
"""

import os
import time

from etcd_faults import find_watched_member, stall_disk, transfer_leadership
from migration_harness import IS_CONTROL, Cluster, EtcdCluster, RunningImport, encode_text, run_etcdctl, run_test

SECRET_COUNT = int(os.environ.get("SECRET_COUNT", "300"))


def check_import() -> bool:
    etcd, cluster = EtcdCluster(3), Cluster(shard_count=2)
    run_etcdctl(etcd.endpoints, "put", "/registry/namespaces/default", "value")
    for index in range(SECRET_COUNT):
        etcd.call_member(0, "kv/put", {"key": encode_text(f"/registry/secrets/default/{index}")})
    running_import = RunningImport(etcd, cluster)
    watched_index = find_watched_member(etcd)
    leader_index = (watched_index + 1) % 3
    transfer_leadership(etcd, leader_index)
    stall_disk(etcd, (watched_index + 2) % 3 if IS_CONTROL else watched_index)
    for index in range(10):
        if not run_etcdctl(etcd.client_urls[leader_index], "put", f"/registry/pods/default/{index}", "value"):
            raise RuntimeError("the healthy majority of etcd refused a put")
        time.sleep(1)
    start_time = time.monotonic()
    exit_status = running_import.finish_cutover()
    duration = time.monotonic() - start_time
    pod_count = (run_etcdctl(cluster.endpoints, "get", "/registry/pods/", "--prefix") or {}).get("count")
    print(f"expected: exit 0 and 10 pods; got: exit {exit_status} after {duration:.0f} s and {pod_count} pods")
    return exit_status == 0 and pod_count == 10


run_test(check_import)
