#!/usr/bin/env python3
"""An import from etcd 3.4 must succeed. CONTROL=1 uses the etcd in PATH.

OLD_ETCD is the path of etcd 3.4. Its default is that of Debian 12's package etcd-server.
"""

import os

from migration_harness import IS_CONTROL, Cluster, EtcdCluster, run_etcdctl, run_test


def test_import() -> bool:
    os.environ["ETCD"] = "etcd" if IS_CONTROL else os.environ.get("OLD_ETCD", "/usr/bin/etcd")
    source, target = EtcdCluster(1), Cluster()
    assert run_etcdctl(source.endpoints, "put", "/registry/namespaces/shop", "value")
    return target.run_kshard("import", "--source-endpoints", source.endpoints) == 0


run_test(test_import)
