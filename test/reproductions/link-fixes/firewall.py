"""Filters the inbound packets of a node."""

from routed_cluster import Cluster, run_shell

NEW_PEER_CONNECTIONS = "tcp dport 2380 tcp flags & (syn | ack) == syn"


def add_input_rule(cluster: Cluster, node: int, rule: str) -> None:
    run_shell(
        f"{cluster.prefixes[node]} nft 'add table ip fault;"
        f" add chain ip fault input {{ type filter hook input priority 0; }}; add rule ip fault input {rule}'"
    )
