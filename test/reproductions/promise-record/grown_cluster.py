"""Grows a cluster from one node to three, with a snapshot of node 1 from before that. CONTROL=1 takes it afterward."""

import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from routed_cluster import IS_CONTROL, Cluster, get_host, wait_until

KEY = "/registry/pods/default/object"
CUT_SECONDS = float(os.environ.get("CUT_SECONDS", "3"))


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
        for node in 2, 3:
            self.create_machine(node)
        self.prepare_snapshot()
        if not IS_CONTROL:
            self.save_stopped_node()
        self.old_file = Path("cluster.yaml").read_text()
        for node in 2, 3:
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

    def prepare_snapshot(self) -> None:
        """Lets a subclass change the cluster of one node. Nodes 2 and 3 must be stopped afterward."""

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


def check_restored_snapshot(cluster: GrownCluster) -> None:
    """Starts node 1 on its snapshot, with links that work after CUT_SECONDS, and exits with the result."""
    cluster.restore_snapshot()
    cluster.set_isolation(CUT_SECONDS > 0)
    threading.Timer(CUT_SECONDS, cluster.set_isolation, [False]).start()
    cluster.start_nodes(1)
    reads, puts = [], {}
    for index in range(60):
        reads.append(start_etcdctl(1, f"get {KEY} --print-value-only"))
        puts[f"{KEY}-{index}"] = start_etcdctl(1, f"put {KEY}-{index} value")
        time.sleep(0.002 * index)
    stale_read_count = sum(read.communicate()[0].strip() == "old" for read in reads)
    acknowledged_keys = {key for key, put in puts.items() if put.wait() == 0}
    time.sleep(CUT_SECONDS + 5)
    stored_keys = set(start_etcdctl(2, f"get --prefix {KEY} --keys-only").communicate()[0].split())
    assert KEY in stored_keys
    lost_count = len(acknowledged_keys - stored_keys)
    print("the data directory of node 1 has", sorted(os.listdir("disk-1/data")))
    print(f"expected no stale read and no lost put, got {stale_read_count} and {lost_count}")
    os._exit(1 if stale_read_count or lost_count else 0)
