"""Imports from three etcd members, and compares the expiry times of both stores.

TARGET is format-5, format-4 or v0.4.0. IMPORTER names the program of the import. All ports follow BASE_PORT.
"""

import os
import signal
import time

from operator_harness import SAMPLE_ROLES, EtcdClient, run_command, start_process, wait_until
from upgrade_cluster import OLD_PROGRAM, UpgradeCluster

BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
EVENT_PREFIX = "/registry/events/default/"
STORAGE_NODES = (4, 5, 6)


class Migration:
    def __init__(self, default_target: str) -> None:
        target = os.environ.get("TARGET", default_target)
        self.cluster = cluster = UpgradeCluster(SAMPLE_ROLES)
        cluster.base_port = BASE_PORT
        cluster.write_cluster_file(SAMPLE_ROLES)
        self.cutover_path, self.log_path = cluster.directory / "cutover", cluster.directory / "import.log"
        cluster.start_program("kshard" if target == "format-5" else OLD_PROGRAM, *cluster.roles)
        self.source = self.start_etcd()
        cluster.wait_until_ready()
        if target == "format-4":
            cluster.upgrade_nodes(*cluster.roles)
        self.source.put_key("/registry/namespaces/default", "initial")

    def start_etcd(self) -> EtcdClient:
        ports, directory = range(BASE_PORT + 70, BASE_PORT + 73), self.cluster.directory
        members = ",".join(f"{port}=http://127.0.0.1:{port + 10}" for port in ports)
        for port in ports:
            client_url, peer_url = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 10}"
            flags = [f"--name={port}", f"--data-dir={directory}/etcd-{port}", f"--initial-cluster={members}"]
            flags += [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
            flags += [f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
            start_process(["etcd", *flags], directory / "etcd.log")
        return EtcdClient(",".join(f"127.0.0.1:{port}" for port in ports))

    def move_etcd_leader(self) -> None:
        statuses = [entry["Status"] for entry in self.source.run_etcdctl("endpoint", "status")]
        follower = min({status["header"]["member_id"] for status in statuses} - {statuses[0]["leader"]})
        run_command("etcdctl", "move-leader", f"{follower:x}", "--endpoints", self.source.endpoints).check_returncode()

    def put_leased_key(self, name: str, seconds: int) -> int:
        lease = int(self.source.run_etcdctl("lease", "grant", seconds)["ID"])
        self.source.run_etcdctl("put", EVENT_PREFIX + name, "value", f"--lease={lease:x}")
        return lease

    def start_storage_nodes(self) -> None:
        self.cluster.start_program(self.cluster.programs[STORAGE_NODES[0]], *STORAGE_NODES)

    def signal_storage_nodes(self, signal_number: signal.Signals) -> None:
        for node in STORAGE_NODES:
            self.cluster.processes[node].send_signal(signal_number)

    def start_import(self, quiet_seconds: int) -> None:
        flags = [f"--cutover-file={self.cutover_path}", f"--endpoints={self.cluster.endpoints}"]
        flags += [f"--quiet-period={quiet_seconds}s", f"--source-endpoints={self.source.endpoints}"]
        self.importer = start_process([os.environ.get("IMPORTER", "kshard"), "import", *flags], self.log_path)
        wait_until(lambda: self.has_printed("ready for the cut-over"), "the end of the copy")

    def has_printed(self, text: str) -> bool:
        return text in self.log_path.read_text()

    def finish_import(self) -> None:
        self.cutover_path.touch()
        exit_status = self.importer.wait(90)
        print(self.log_path.read_text())
        if exit_status != 0:
            raise RuntimeError(f"the import exited with status {exit_status}")

    def measure_expiry_delay(self, name: str) -> float:
        """Returns the seconds from the key's expiry in etcd to its expiry in kshard."""
        expiry_times: dict[EtcdClient, float] = {}

        def record_expiries() -> bool:
            for client in (self.source, self.cluster):
                if client not in expiry_times and client.read_values(EVENT_PREFIX + name) == {}:
                    expiry_times[client] = time.monotonic()
            time.sleep(0.3)
            return len(expiry_times) == 2

        wait_until(record_expiries, "both expiries", timeout=100)
        return expiry_times[self.cluster] - expiry_times[self.source]
