"""Runs the steps of docs/migration.md separately."""

import re
import shutil
import subprocess
import time
from pathlib import Path

from export_steps import start_cluster
from operator_harness import SAMPLE_ROLES, CommandResult, EtcdClient, run_command, start_process, wait_until
from revision_checks import KEY
from upgrade_cluster import UpgradeCluster

ETCD = EtcdClient("127.0.0.1:2379")
BACKUP_PATH = "initial.backup"


def save_initial_backup() -> None:
    cluster = start_cluster("kshard")
    cluster.put_key(KEY, "initial")
    cluster.run_kshard("backup", BACKUP_PATH).check_returncode()
    cluster.kill_nodes(*SAMPLE_ROLES)


def load_backup() -> CommandResult:
    return run_command("kshard", "restore", BACKUP_PATH, "--to-etcd", f"--endpoints={ETCD.endpoints}")


def read_bump_revision() -> int:
    with start_process(["etcd", "--data-dir=temporary"], Path("etcd.log")) as process:
        output = load_backup().stdout
        run_command("etcdctl", "snapshot", "save", "empty.db", f"--endpoints={ETCD.endpoints}", is_quiet=True)
        process.kill()
    return int(re.findall(r"--bump-revision (\d+)", output)[0])


def start_etcd(bump_revision: int) -> subprocess.Popen[bytes]:
    flags = [f"--bump-revision={bump_revision}", "--mark-compacted", "--data-dir=etcd"]
    run_command("etcdutl", "snapshot", "restore", "empty.db", *flags, is_quiet=True).check_returncode()
    return start_process(["etcd", "--data-dir=etcd"], Path("etcd.log"))


def delete_etcd(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()
    shutil.rmtree("etcd")


def export_and_import(load_delay: float = 0) -> UpgradeCluster:
    """Waits load_delay seconds between steps 2 and 4 of the return to etcd. Returns the cluster of the import."""
    process = start_etcd(read_bump_revision())
    time.sleep(load_delay)
    load_backup().check_returncode()
    cluster, log_path = start_cluster("kshard"), Path("import.log")
    flags = [f"--source-endpoints={ETCD.endpoints}", f"--endpoints={cluster.endpoints}", "--quiet-period=1s"]
    importer = start_process(["kshard", "import", "--cutover-file=cutover", *flags], log_path)
    wait_until(lambda: "ready for the cut-over" in log_path.read_text(), "the end of the copy")
    Path("cutover").touch()
    if importer.wait(60) != 0:
        raise RuntimeError(log_path.read_text())
    delete_etcd(process)
    return cluster


def restore_backup(path: str) -> UpgradeCluster:
    cluster = start_cluster("kshard")
    cluster.run_kshard("restore", path).check_returncode()
    return cluster


def replace_from_new_backup(cluster: UpgradeCluster) -> UpgradeCluster:
    cluster.run_kshard("backup", "second.backup").check_returncode()
    cluster.kill_nodes(*SAMPLE_ROLES)
    return restore_backup("second.backup")
