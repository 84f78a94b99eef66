"""A Cluster whose nodes each have their own program, zone and /dev/shm."""

import os
import shutil
import tempfile

from operator_harness import Cluster, CommandResult, start_process

OLD_PROGRAM = "kshard-v0.4.0"
os.environ["XDG_STATE_HOME"] = tempfile.mkdtemp(prefix="state-")


class UpgradeCluster(Cluster):
    def __init__(
        self,
        roles: dict[int, str],
        shard_count: int = 2,
        replica_count: int = 3,
        zones: dict[int, str] | None = None,
        settings: str = "",
    ) -> None:
        self.zones, self.settings = zones or {}, settings
        self.programs: dict[int, str] = {}
        super().__init__(roles, shard_count, replica_count)

    def write_cluster_file(self, roles: dict[int, str]) -> None:
        super().write_cluster_file(roles)
        text = self.cluster_file.read_text()
        for node, zone in self.zones.items():
            text = text.replace(f"id: {node}\n", f"id: {node}\n    zone: {zone}\n")
        self.cluster_file.write_text(f"{text}settings: {{{self.settings}}}\n")

    def start_program(self, program: str, *nodes: int) -> None:
        for node in nodes:
            shared_memory = self.directory / f"shm-{node}"
            if program != "kshard":  # docs/upgrades.md requires this of a node that goes back.
                shutil.rmtree(shared_memory, ignore_errors=True)
            shared_memory.mkdir(exist_ok=True)
            command = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', shared_memory]
            command += [program, "node", "--memory-limit=512MiB", *self.get_node_flags(node)]
            self.programs[node], self.processes[node] = program, start_process(command, self.directory / f"{node}.log")

    def stop_node(self, node: int) -> int:
        """Returns the exit status after SIGTERM."""
        process = self.processes.pop(node)
        process.terminate()
        return process.wait(70)

    def wait_until_safe(self) -> CommandResult:
        return self.run_kshard("status", "--wait-until-safe=80s", is_quiet=True)

    def upgrade_nodes(self, *nodes: int) -> None:
        for node in nodes:
            self.stop_node(node)
            self.start_program("kshard", node)
            self.wait_until_safe().check_returncode()

    def read_log(self, node: int) -> str:
        return (self.directory / f"{node}.log").read_text()
