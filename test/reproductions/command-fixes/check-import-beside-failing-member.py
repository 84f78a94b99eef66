#!/usr/bin/env python3
"""Usage: check-import-beside-failing-member.py stall|pause leader|follower start|follow|cutover

One etcd member of three fails in the given phase of an import. After the start, it is the one that serves the watch.
"""

import signal
import sys
import time

from etcd_faults import find_watched_member, stall_disk, transfer_leadership
from migration_harness import Cluster, EtcdCluster, RunningImport, encode_text, run_etcdctl, run_test, wait_until

FAULT, ROLE, PHASE = sys.argv[1:]


def fail_member(etcd: EtcdCluster, index: int) -> None:
    transfer_leadership(etcd, index if ROLE == "leader" else (index + 1) % 3)
    if FAULT == "stall":
        stall_disk(etcd, index)
    else:
        etcd.processes[index].send_signal(signal.SIGSTOP)


def put_key(url: str, key: str) -> None:
    wait_until(lambda: run_etcdctl(url, "put", key, "value"), f"the put of {key}")


def check_import() -> bool:
    etcd, cluster = EtcdCluster(3), Cluster(shard_count=2)
    for index in range(100):
        lease_id = etcd.call_member(0, "lease/grant", {"TTL": 3000 + index})["ID"]
        etcd.call_member(0, "kv/put", {"key": encode_text(f"/registry/events/default/{index}"), "lease": lease_id})
        etcd.call_member(0, "kv/put", {"key": encode_text(f"/registry/secrets/default/{index}")})
    failed_index = 0
    if PHASE == "start":
        fail_member(etcd, failed_index)
        put_key(etcd.client_urls[1], "/registry/namespaces/default")
    running_import = RunningImport(etcd, cluster)
    if PHASE != "start":
        failed_index = find_watched_member(etcd)
        if PHASE == "cutover":
            running_import.cutover_file.touch()
            time.sleep(8)
        fail_member(etcd, failed_index)
    healthy_url = etcd.client_urls[(failed_index + 1) % 3]
    for index in range(10):
        put_key(healthy_url, f"/registry/pods/default/{index}")
    start_time = time.monotonic()
    exit_status = running_import.finish_cutover()
    duration = time.monotonic() - start_time
    source, target = ((run_etcdctl(url, "get", "/", "--prefix") or {}) for url in (healthy_url, cluster.endpoints))
    is_equal = bool(source["kvs"] == target.get("kvs"))
    print(f"expected: exit 0 and equal keys; got: exit {exit_status} after {duration:.0f} s, is_equal={is_equal}")
    return exit_status == 0 and is_equal


run_test(check_import)
