#!/usr/bin/env python3
"""Lists one Pod at a time while three clients delete namespaces of Pods on three shards. Each deletion takes about 2 s.

CONTROL=1 deletes the same namespaces with one client.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from deletion_cluster import DeletionCluster
from operator_harness import IS_CONTROL, SAMPLE_ROLES, report_result, run_command

NAMESPACE_COUNT, KEY_COUNT, STALL_LIMIT = 14, 10_000, 10


def run_etcdctl(*arguments: str) -> tuple[float, str]:
    """Returns the duration and the last line of an error."""
    start_time = time.monotonic()
    result = run_command("etcdctl", "--endpoints", cluster.endpoints, "--command-timeout=40s", *arguments)
    return round(time.monotonic() - start_time, 1), str(result.stdout.splitlines()[-1:]) if result.returncode else ""


def delete_namespaces(letter: str) -> float:
    """Returns the duration of the longest deletion."""
    return max(
        run_etcdctl("del", "--prefix", f"/registry/pods/{letter}{index}/")[0] for index in range(NAMESPACE_COUNT)
    )


cluster = DeletionCluster(SAMPLE_ROLES, shard_count=3)
cluster.start_all_nodes()
cluster.run_kshard("split", "pods", "--at=h,p").check_returncode()
for namespace in (f"{letter}{index}" for letter in "amz" for index in range(NAMESPACE_COUNT)):
    cluster.load_keys(f"/registry/pods/{namespace}/", KEY_COUNT)
list_results = []
with ThreadPoolExecutor(1 if IS_CONTROL else 3) as pool:
    deletions = [pool.submit(delete_namespaces, letter) for letter in "amz"]
    while not all(deletion.done() for deletion in deletions):
        list_results.append(run_etcdctl("get", "--prefix", "/registry/pods/", "--limit=1", "--keys-only"))
print(f"the longest deletion took {max(deletion.result() for deletion in deletions)} s; lists: {list_results}")
report_result(max(list_results)[0] <= STALL_LIMIT, f"lists within {STALL_LIMIT} s", str(max(list_results)))
