"""Runs an import from an etcd that starts at a given revision.

It needs `go -C test build -o ../bin/etcdutl go.etcd.io/etcd/etcdutl/v3`.
"""

import base64
import json
import subprocess
import urllib.request

from operator_harness import Cluster, EtcdClient, run_command, start_process, wait_until

NAMESPACE_KEY = "/registry/namespaces/default"


class Migration:
    def __init__(self, cluster: Cluster, source_revision: int) -> None:
        self.cluster, self.source = cluster, EtcdClient("127.0.0.1:2379")
        self.cutover_path, self.log_path = cluster.directory / "cutover", cluster.directory / "import.log"
        snapshot_path = cluster.directory / "empty.db"
        empty_etcd = self.start_etcd("empty-etcd")
        run_command("etcdctl", "snapshot", "save", snapshot_path, is_quiet=True).check_returncode()
        empty_etcd.kill()
        empty_etcd.wait()
        flags = [f"--bump-revision={source_revision}", "--mark-compacted", f"--data-dir={cluster.directory / 'etcd'}"]
        run_command("etcdutl", "snapshot", "restore", snapshot_path, *flags, is_quiet=True).check_returncode()
        self.etcd = self.start_etcd("etcd")

    def start_etcd(self, name: str) -> subprocess.Popen[bytes]:
        directory = self.cluster.directory
        process = start_process(["etcd", "--max-txn-ops=20000", "--data-dir", directory / name], directory / "etcd.log")
        self.source.put_key(NAMESPACE_KEY, "initial")
        return process

    def create_source_keys(self, prefix: str, key_count: int) -> None:
        keys = [base64.b64encode(f"{prefix}{index:05}".encode()).decode() for index in range(key_count)]
        body = json.dumps({"success": [{"request_put": {"key": key, "value": "dg=="}} for key in keys]})
        urllib.request.urlopen(f"http://{self.source.endpoints}/v3/kv/txn", body.encode(), timeout=60).read()

    def start_import(self, quiet_seconds: int = 3) -> None:
        flags = [f"--cutover-file={self.cutover_path}", f"--endpoints={self.cluster.endpoints}"]
        flags.append(f"--quiet-period={quiet_seconds}s")
        command = ["kshard", "import", *flags, f"--source-endpoints={self.source.endpoints}"]
        self.importer = start_process(command, self.log_path)
        wait_until(lambda: "ready for the cut-over" in self.log_path.read_text(), "the end of the copy")

    def finish_import(self) -> str:
        """Returns the output of the import."""
        self.cutover_path.touch()
        exit_status = self.importer.wait(90)
        print(self.log_path.read_text())
        if exit_status != 0:
            raise RuntimeError(f"the import exited with status {exit_status}")
        wait_until(lambda: self.cluster.read_values(NAMESPACE_KEY), "a read of the imported data")
        return self.log_path.read_text()

    def can_resume_watch(self, revision: int) -> bool:
        """NAMESPACE_KEY must have a change at or above revision."""
        flags = [f"--endpoints={self.cluster.endpoints}", f"--rev={revision}"]
        output = run_command("timeout", 5, "etcdctl", "watch", NAMESPACE_KEY, *flags).stdout
        if "PUT" not in output and "compacted" not in output:
            raise RuntimeError(f"the watch from revision {revision} got neither an event nor an expiry")
        return "PUT" in output
