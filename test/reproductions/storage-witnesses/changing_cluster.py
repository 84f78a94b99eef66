"""Adds membership changes to witness_cluster.Cluster."""

import re
from pathlib import Path

from witness_cluster import Cluster, wait_until


class ChangingCluster(Cluster):
    """The cluster file lacks the nodes of later_nodes until add_nodes starts them."""

    def __init__(self, roles: dict[int, str], later_nodes: tuple[int, ...] = (), settings: str = "") -> None:
        super().__init__(roles, settings=settings)
        self.complete_file = Path("cluster.yaml").read_text()
        self.unlisted_nodes = set(roles)
        self.add_nodes(*(node for node in roles if node not in later_nodes))
        self.wait_until_safe()

    def add_nodes(self, *nodes: int) -> None:
        self.unlisted_nodes -= set(nodes)
        text = self.complete_file
        for node in self.unlisted_nodes:
            text = re.sub(rf".*id: {node},.*\n", "", text)
        Path("cluster.yaml").write_text(text)
        self.start_nodes(*nodes)

    def require_put(self, value: str) -> None:
        if not wait_until(lambda: self.put_value(value), 30):
            raise TimeoutError(f"the put of {value!r} fails after 30 s")

    def require_command(self, arguments: str) -> None:
        if not wait_until(lambda: self.run_kshard(arguments, 40) is not None, 30):
            raise TimeoutError(f"kshard {arguments} fails: {self.run_kshard('status')}")

    def print_warnings(self, node: int) -> None:
        print(*self.find_in_log(node, ".*WARN.*")[-2:], sep="\n")
