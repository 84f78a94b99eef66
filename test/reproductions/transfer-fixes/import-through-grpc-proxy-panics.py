#!/usr/bin/env python3
"""An import reads etcd through `etcd grpc-proxy` with default flags, and must succeed. CONTROL=1 omits the proxy."""

from pathlib import Path

from migration_harness import IS_CONTROL, Cluster, EtcdCluster, run_etcdctl, run_test, start_process

PROXY_ADDRESS = "127.0.0.1:23790"


def test_import() -> bool:
    source, target = EtcdCluster(1), Cluster()
    start_process(
        ["etcd", "grpc-proxy", "start", f"--endpoints={source.endpoints}", f"--listen-addr={PROXY_ADDRESS}"],
        Path("proxy.log"),
    )
    source.wait_for_member(PROXY_ADDRESS)
    assert run_etcdctl(PROXY_ADDRESS, "put", "/registry/pods/shop/web", "value")
    return target.run_kshard("import", "--source-endpoints", source.endpoints if IS_CONTROL else PROXY_ADDRESS) == 0


run_test(test_import)
