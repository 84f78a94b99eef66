"""Grows a cluster from one node to three, with a snapshot of node 1 from before that. CONTROL=1 takes it afterward."""

import os
import signal
import subprocess
import time
from pathlib import Path

from routed_cluster import IS_CONTROL, Cluster, get_host, wait_until

KEY = "/registry/pods/default/object"


def start_etcdctl(node: int, arguments: str) -> subprocess.Popen[str]:
    command = f"etcdctl --endpoints {get_host(node)}:2379 {arguments}".split()
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def put_value(value: str) -> None:
    if not wait_until(lambda: start_etcdctl(1, f"put {KEY} {value}").wait() == 0, 30):
        raise TimeoutError(f"the put of {value} fails after 30 s")


class GrownCluster(Cluster):
    """KEY has the value "old" in the snapshot, and "new" on three replicas."""

    def __init__(self) -> None:
        super().__init__("csg", "shards: 1\nreplicas: 1", has_disks=True, spare_count=2)
        self.start_nodes(1)
        put_value("old")
        if not IS_CONTROL:
            self.save_stopped_node()
        self.old_file = Path("cluster.yaml").read_text()
        for node in 2, 3:
            self.create_machine(node)
            self.zones[node], self.roles[node] = "", "csg"
        self.write_cluster_file()
        self.start_nodes(2, 3)
        wait_until(lambda: len(self.get_status().get("catalog", {}).get("replicas", [])) == 3, 30)
        for command in "shard add --replicas 3", "shard remove 1", "status --wait-until-safe 30s":
            self.run_kshard(command, 40).check_returncode()
        if IS_CONTROL:
            self.save_stopped_node()
        put_value("new")
        time.sleep(15)  # Exceeds the documented 10 s after the addition of storage nodes.

    def save_stopped_node(self) -> None:
        self.stop_nodes(1, signal_number=signal.SIGTERM)
        self.save_snapshot(1)
        self.start_nodes(1)

    def set_isolation(self, is_isolated: bool) -> None:
        for source, target in (1, 2), (2, 1), (1, 3), (3, 1):
            self.set_link(source, target, loss_percent=100 * is_isolated)

    def restore_snapshot(self) -> None:
        """Leaves node 1 stopped. OLD_FILE=1 also restores its former cluster file."""
        self.cut_power(1, restores_snapshot=True)
        time.sleep(2)
        if os.environ.get("OLD_FILE"):
            Path("cluster.yaml").write_text(self.old_file)
