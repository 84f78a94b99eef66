"""Loads keys and starts range deletes."""

import os
import subprocess
from pathlib import Path

from operator_harness import Cluster, run_command, start_process, wait_until

os.environ["ETCD_CLIENT_DEBUG"] = "error"


class DeletionCluster(Cluster):
    def load_keys(self, prefix: str, key_count: int, value_size: int = 16) -> None:
        flags = [f"--prefix={prefix}", f"--count={key_count}", f"--value-size={value_size}"]
        run_command("deletion-client", f"--endpoints={self.endpoints}", *flags, "load").check_returncode()

    def count_keys(self, prefix: str) -> int:
        response = wait_until(lambda: self.run_etcdctl("get", prefix, "--prefix", "--limit=1"), f"a list of {prefix}")
        return int(response.get("count", 0))

    def start_deletion(self, prefix: str) -> subprocess.Popen[bytes]:
        """Returns the client's process once the deletion is committed."""
        command = ["etcdctl", "--endpoints", self.endpoints, "del", "--prefix", prefix, "--command-timeout=10m"]
        process = start_process(command, Path("deletion.log"))
        wait_until(lambda: "are deleting the range" in str(self.get_status()), "the commit of the deletion")
        return process
