#!/usr/bin/env python3
"""Starts node 1 on its snapshot from a cluster of one node, which had added and removed storage nodes 2 and 3.

Both IDs have since joined again, and the cluster file is current. CONTROL=1 takes the snapshot after that.
NEW_IDS=1 omits the addition and the removal instead.
"""

import os
import shutil
import signal
import time

from grown_cluster import GrownCluster, check_restored_snapshot
from routed_cluster import wait_until


class RegrownCluster(GrownCluster):
    def prepare_snapshot(self) -> None:
        for node in 2, 3:
            self.zones[node], self.roles[node] = "", "s"
        self.write_cluster_file()
        self.start_nodes(2, 3)
        wait_until(lambda: len(self.get_status().get("nodes", [])) == 3, 30)
        for node in 2, 3:
            self.remove_node(node)
        self.write_cluster_file()
        time.sleep(3)

    def remove_node(self, node: int) -> None:
        self.run_kshard(f"node drain {node}", 40).check_returncode()
        self.stop_nodes(node, signal_number=signal.SIGTERM)
        if not wait_until(lambda: self.run_kshard(f"node remove {node}").returncode == 0, 30):
            raise TimeoutError(f"the removal of node {node} fails after 30 s")
        del self.roles[node]
        shutil.rmtree(f"disk-{node}/data")


check_restored_snapshot(GrownCluster() if os.environ.get("NEW_IDS") else RegrownCluster())
