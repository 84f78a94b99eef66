"""Finds and stalls members of an EtcdCluster."""

import re
import subprocess
import urllib.request

from migration_harness import EtcdCluster, start_process, wait_until


def read_metric(etcd: EtcdCluster, index: int, name: str) -> float:
    with urllib.request.urlopen(f"{etcd.client_urls[index]}/metrics", timeout=10) as response:
        return float(re.findall(rf"^{name} (\S+)$", response.read().decode(), re.MULTILINE)[0])


def find_watched_member(etcd: EtcdCluster) -> int:
    return max(etcd.processes, key=lambda index: read_metric(etcd, index, "etcd_debugging_mvcc_watcher_total"))


def transfer_leadership(etcd: EtcdCluster, index: int) -> None:
    member_id = int(etcd.call_member(index, "maintenance/status", {})["header"]["member_id"])
    command = ["etcdctl", "--endpoints", etcd.endpoints, "move-leader", f"{member_id:x}"]
    subprocess.run(command, capture_output=True, check=True)


def stall_disk(etcd: EtcdCluster, index: int) -> subprocess.Popen[bytes]:
    """Delays each fdatasync of the member by 10 minutes, until the returned process ends."""
    log_path = etcd.directory / "strace.log"
    command = ["strace", "--follow-forks", f"--attach={etcd.processes[index].pid}", "--trace=fdatasync"]
    tracer = start_process([*command, "--inject=fdatasync:delay_enter=600s"], log_path)
    wait_until(lambda: "attached" in log_path.read_text(), "strace to attach")
    return tracer
