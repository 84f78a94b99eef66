#!/usr/bin/env python3
"""An undo must restore the largest object that kube-apiserver's creation request can store.

CONTROL=1 uses an object that is 100 bytes smaller. PROGRAM=kshard-v0.4.0 selects that release.
"""

import bisect
import os

from operator_harness import IS_CONTROL, Cluster, report_result, run_command

PROGRAM, KEY = os.environ.get("PROGRAM", "kshard"), "/registry/example.com/widgets/shop/large"
cluster = Cluster({1: "coordinator, storage, gateway"}, replica_count=1)
cluster.start_nodes(1, program=PROGRAM)
cluster.put_key("/registry/namespaces/shop", "namespace")


def is_creation_refused(value_size: int) -> bool:
    assert cluster.run_etcdctl("del", KEY)
    return not cluster.update_key(KEY, "x" * value_size, mod_revision=0)


max_value_size = bisect.bisect_left(range(2_000_000), True, lo=1_500_000, key=is_creation_refused) - 1
assert not is_creation_refused(max_value_size - (100 if IS_CONTROL else 0))
cluster.put_key("/registry/secrets/shop/later", "secret")
run_command(PROGRAM, "backup", "before.backup", "--endpoints", cluster.endpoints).check_returncode()
assert cluster.run_etcdctl("del", "/registry/", "--prefix")
undo = run_command(PROGRAM, "restore", "before.backup", "--namespace=shop", "--endpoints", cluster.endpoints)
key_count = len(cluster.read_values("/registry/", "--keys-only") or {})
report_result(
    undo.returncode == 0 and key_count == 3,
    "exit status 0 and 3 keys",
    f"exit status {undo.returncode} and {key_count} keys",
)
