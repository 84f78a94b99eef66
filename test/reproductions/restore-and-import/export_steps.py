"""Starts a cluster of the sample layout, and follows "Returning to etcd" of docs/migration.md.

It needs `go -C test build -o ../bin/etcdutl go.etcd.io/etcd/etcdutl/v3`.
"""

import re
from pathlib import Path

from operator_harness import SAMPLE_ROLES, EtcdClient, run_command, start_process
from upgrade_cluster import UpgradeCluster


def start_cluster(program: str) -> UpgradeCluster:
    cluster = UpgradeCluster(SAMPLE_ROLES)
    cluster.start_program(program, *SAMPLE_ROLES)
    cluster.wait_until_ready()
    return cluster


def export_backup(path: str) -> EtcdClient:
    etcd, log_path = EtcdClient("127.0.0.1:2379"), Path("etcd.log")
    load_command = ["kshard", "restore", path, "--to-etcd", f"--endpoints={etcd.endpoints}"]
    with start_process(["etcd", "--data-dir=temporary"], log_path) as temporary_etcd:
        output = run_command(*load_command).stdout
        run_command("etcdctl", "snapshot", "save", "empty.db", f"--endpoints={etcd.endpoints}", is_quiet=True)
        temporary_etcd.kill()
    flags = [*re.findall(r"--bump-revision \d+", output)[0].split(), "--mark-compacted", "--data-dir=etcd"]
    run_command("etcdutl", "snapshot", "restore", "empty.db", *flags, is_quiet=True).check_returncode()
    start_process(["etcd", "--data-dir=etcd"], log_path)
    run_command(*load_command).check_returncode()
    return etcd
