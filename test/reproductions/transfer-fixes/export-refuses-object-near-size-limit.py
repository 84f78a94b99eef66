#!/usr/bin/env python3
"""`restore --to-etcd` must load an object that etcd accepts in a put. CONTROL=1 makes it 1,000 bytes smaller."""

from migration_harness import IS_CONTROL, Cluster, EtcdCluster, run_etcdctl, run_test

KEY = "/registry/example.com/reports/shop/" + "n" * 60
VALUE_BYTES = (3 << 19) - len(KEY) - 50 - 1000 * IS_CONTROL


def test_export() -> bool:
    cluster, etcd = Cluster(), EtcdCluster(1)
    assert run_etcdctl(cluster.endpoints, "put", KEY, value=b"v" * VALUE_BYTES)
    assert cluster.run_kshard("backup", "final.backup") == 0
    return (
        cluster.run_kshard(
            "restore",
            "final.backup",
            "--to-etcd",
            "--allow-lower-revisions",
            endpoints=etcd.endpoints,
        )
        == 0
    )


run_test(test_export)
